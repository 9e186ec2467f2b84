"""A guest in the role of a host, and the processes that tests run in it."""

from pathlib import Path
from typing import Sequence

from harness.cluster import Cluster
from harness.guest import HOST_ADDRESS, Guest
from harness.guest_kernel import LINUX_6_1

WRITER_PATH = Path(__file__).with_name("guest_writer.py")
PASSES_PER_PHASE = 5


def start_guest(cluster: Cluster, directory: Path, kernel_package: str = LINUX_6_1,
                qemu_arguments: Sequence[str] = ()) -> Guest:
    return Guest(directory, cluster.command_prefix, kernel_package,
                 [cluster.binary.parent, cluster.directory, WRITER_PATH.parent], qemu_arguments)


def make_attach_command(cluster: Cluster, arguments: str) -> str:
    """Return `pairstore attach` with a cluster file whose addresses are valid in a guest."""
    path = cluster.directory / "guest.toml"
    text = cluster.config_path.read_text().replace('mode = "auto"', 'mode = "never"')
    path.write_text(text.replace("127.0.0.1", HOST_ADDRESS))
    path.chmod(0o600)
    return f"{cluster.binary} --config {path} attach {arguments}"


class GuestProcess:
    """A background process. Two that run at the same time need different names."""

    def __init__(self, guest: Guest, name: str, command: str) -> None:
        self._guest = guest
        self._path = path = f"/run/{name}"
        guest.run(f"""rm -f {path}.*
            (set +e; {command} & echo $! >{path}.pid; wait $!; echo $? >{path}.status) \\
                >{path}.log 2>&1 &
            until [ -s {path}.pid ]; do sleep 0.1; done""")

    def wait_until(self, shell_condition: str) -> None:
        """Fail with the process's output if it exits first."""
        self._guest.run(f"""until {shell_condition}; do
            if [ -e {self._path}.status ] && ! {{ {shell_condition}; }}; then
                cat {self._path}.log; exit 1; fi
            sleep 0.1; done""")

    def wait_for_output(self, text: str) -> None:
        self.wait_until(f"grep -qF '{text}' {self._path}.log")

    def send_signal(self, signal_name: str) -> None:
        self._guest.run(f"kill -{signal_name} $(cat {self._path}.pid)")

    def wait_for_exit(self, expected_status: int = 0) -> str:
        """Return the process's output."""
        return self._guest.run(f"""until [ -s {self._path}.status ]; do sleep 0.1; done
            cat {self._path}.log; exit $(cat {self._path}.status)""", expected_status)


class GuestWriter(GuestProcess):
    """guest_writer.py, on a file or a device."""

    def __init__(self, guest: Guest, path: str) -> None:
        guest.run("rm -f /run/stop; : >/run/progress")
        super().__init__(guest, "writer", f"python3 {WRITER_PATH} {path}")

    def wait_for_progress(self) -> None:
        expected_count = int(self._guest.run("wc -c </run/progress")) + PASSES_PER_PHASE
        self.wait_until(f"[ $(wc -c </run/progress) -ge {expected_count} ]")

    def stop_and_verify(self) -> None:
        self.wait_for_progress()
        self._guest.run(": >/run/stop")
        self.wait_for_exit()
        assert "I/O error" not in self._guest.read_console()
