import subprocess


class Namespace:
    """A network and mount namespace with no connection to the outside."""

    def __init__(self) -> None:
        # The holder exits when its standard input closes, even if the test process is killed.
        self._holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "sh", "-c", "echo ready; exec cat"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._holder.stdout and self._holder.stdout.readline(), (
            "cannot create a network namespace; run as root or under `unshare --map-root-user`")
        self.pid = self._holder.pid
        self.command_prefix = ["nsenter", f"--target={self.pid}", "--net", "--mount", "--"]
        self.configure("link set lo up")

    def run(self, *command: str, input_text: str) -> None:
        subprocess.run([*self.command_prefix, *command], input=input_text, text=True, check=True)

    def configure(self, *ip_commands: str) -> None:
        self.run("ip", "-batch", "-", input_text="\n".join(ip_commands))

    def close(self) -> None:
        self._holder.communicate()
