"""A virtual machine that runs Debian's kernel, for tests of Linux's own block drivers."""

import base64
import shlex
import socket
import subprocess
from pathlib import Path
from typing import Optional, Sequence

from harness.cluster import COMMAND_TIMEOUT_SECONDS
from harness.guest_kernel import LINUX_6_1, GuestKernel
from harness.guest_packages import make_debian_13_command, unpack_debian_13_packages

# The address at which a guest reaches 127.0.0.1 of QEMU's network namespace.
HOST_ADDRESS = "10.0.2.2"


def make_qemu_command() -> list[str]:
    """Return the command of Debian 13's QEMU, which uses the installed firmware."""
    directory = unpack_debian_13_packages("qemu", ["qemu-system-x86"])
    return shlex.split(make_debian_13_command(directory, "bin/qemu-system-x86_64"))


class Guest:
    """A running guest. As a context manager, it stops QEMU on exit.

    The guest mounts /usr and shared_directories read-only at their own paths and caches their
    contents, so it can run every installed program. command_prefix is that of a Namespace.
    """

    def __init__(
        self,
        output_directory: Path,
        command_prefix: Sequence[str],
        kernel_package: str = LINUX_6_1,
        shared_directories: Sequence[Path] = (),
        qemu_arguments: Sequence[str] = (),
        thread_mode: str = "single",
    ) -> None:
        kernel = GuestKernel(kernel_package)
        output_directory.mkdir(parents=True, exist_ok=True)
        self.console_path = output_directory / "console.log"
        initramfs_path = output_directory / "initramfs"
        kernel.write_initramfs(initramfs_path)
        self.input_directory = output_directory / "input"  # Shared too, for files created later.
        self.input_directory.mkdir(exist_ok=True)
        shares = [str(path) for path in
                  ("/usr", kernel.directory, *shared_directories, self.input_directory)]
        self._channel, guest_channel = socket.socketpair()
        self._replies = self._channel.makefile("rb")
        # With a thread for each CPU, QEMU can keep a stale translation of the int3 that the kernel
        # inserts while it patches its code, and the guest panics.
        command = [
            *command_prefix, *make_qemu_command(), "-accel", f"tcg,thread={thread_mode}",
            "-cpu", "Westmere",
            "-smp", "2", "-m", "1G", "-nodefaults", "-display", "none", "-no-reboot",
            "-kernel", str(kernel.image_path), "-initrd", str(initramfs_path),
            "-append", "console=ttyS0 panic=-1 mitigations=off no_timer_check cryptomgr.notests "
            f"modules={kernel.directory} shares={':'.join(shares)}",
            "-serial", f"file:{self.console_path}",
            "-netdev", "user,id=network,ipv6=off",
            "-device", "virtio-net-pci,netdev=network,romfile=",
            "-chardev", f"socket,id=commands,fd={guest_channel.fileno()}",
            "-device", "virtio-serial", "-device", "virtserialport,chardev=commands",
            *qemu_arguments,
        ]
        for index, path in enumerate(shares):
            command += ["-virtfs", f"local,path={path},mount_tag=share{index},"
                        "security_model=none,readonly=on,multidevs=remap"]
        with guest_channel:
            self.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, pass_fds=[guest_channel.fileno()])

    def __enter__(self) -> "Guest":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.process.kill()
        self.process.wait()
        self._replies.close()
        self._channel.close()

    def run(
        self,
        script: str,
        expected_status: Optional[int] = 0,
        timeout: float = COMMAND_TIMEOUT_SECONDS,
    ) -> str:
        """Run script with `sh -e` and return its output. The first call also waits for the boot.

        An expected_status of None accepts any exit status. Background processes keep running.
        """
        self._channel.settimeout(timeout)
        self._channel.sendall(base64.b64encode(script.encode()) + b"\n")
        try:
            reply = self._replies.readline()
        except OSError as error:
            raise AssertionError(self._describe_failure(script, f"failed: {error}")) from error
        assert reply, self._describe_failure(script, "failed: the guest stopped")
        status, encoded_output = reply.split(b" ")
        output = base64.b64decode(encoded_output).decode(errors="replace")
        assert expected_status in (None, int(status)), self._describe_failure(
            script, f"exited with status {int(status)}, expected {expected_status}\n{output}")
        return output

    def read_console(self) -> str:
        """Return the kernel's messages."""
        return self.console_path.read_text(errors="replace")

    def _describe_failure(self, script: str, cause: str) -> str:
        return f"`{script}` {cause}\nend of {self.console_path}:\n{self.read_console()[-4000:]}"
