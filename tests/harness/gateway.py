import signal
import socket
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Optional, Sequence

import nbd

from harness.cluster import Cluster
from harness.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


class Gateway:
    """A running `pairstore attach`. As a context manager, it stops the process on exit."""

    def __init__(
        self,
        cluster: Cluster,
        volumes: Sequence[str],
        *arguments: object,
        socket_path: Optional[Path] = None,
    ) -> None:
        # A path under the cluster's directory can exceed the 107 bytes of a socket address.
        self._socket_directory = tempfile.TemporaryDirectory(prefix="pairstore-")
        self.socket_path = socket_path or Path(self._socket_directory.name) / "nbd.sock"
        self.log_path = cluster.directory / "log" / "gateway.log"
        self.log_path.parent.mkdir(exist_ok=True)
        command = cluster.make_command("attach", *volumes, "--socket", self.socket_path, *arguments)
        with self.log_path.open("ab") as log_file:
            self.process = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        try:
            wait_until(self._is_listening, f"the gateway listens on {self.socket_path}")
        except BaseException:
            self.stop()
            raise

    def __enter__(self) -> "Gateway":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop()

    def get_uri(self, volume: str) -> str:
        return f"nbd+unix:///{volume}?socket={self.socket_path}"

    def connect(self, volume: str) -> Any:
        """Return a connected libnbd handle."""
        handle = nbd.NBD()
        handle.connect_uri(self.get_uri(volume))
        return handle

    def stop(self) -> int:
        """Send SIGTERM and return the exit status."""
        self.process.terminate()
        self.process.send_signal(signal.SIGCONT)
        try:
            return self.process.wait(DEFAULT_TIMEOUT_SECONDS)
        finally:
            self.process.kill()
            self._socket_directory.cleanup()

    def _is_listening(self) -> bool:
        if self.process.poll() is not None:
            raise AssertionError(f"the gateway exited: {self.log_path.read_text()}")
        with socket.socket(socket.AF_UNIX) as probe:
            return probe.connect_ex(str(self.socket_path)) == 0
