"""Shelves on a FUSE file system that fails the reads or writes of chosen byte ranges."""

import contextlib
import errno
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any, Callable, Iterator, Optional, Sequence

from fusepy import FUSE, Operations

from harness.cluster import Cluster
from harness.redundancy import get_faults_path, wait_for_repair
from harness.waiting import wait_until

Fault = tuple[Any, ...]  # The operation, path, offset and length.


def serve_faulty_files(backing_directory: str, mount_point: str, fault_path: str) -> None:
    """Run a FUSE file system that fails the I/O that the JSON list in fault_path names.

    Each entry is [operation, path, offset, length]. A write that covers a "read" entry clears it,
    as a disk remaps a bad sector.
    """
    cleared_faults: set[Fault] = set()

    def list_faults(operation: str, path: str, offset: int, length: int) -> list[Fault]:
        faults = [tuple(fault) for fault in json.loads(Path(fault_path).read_text())]
        return [
            fault
            for fault in faults
            if fault[:2] == (operation, path)
            and fault not in cleared_faults
            and fault[2] < offset + length
            and offset < fault[2] + fault[3]
        ]

    class FaultyFileSystem(Operations):  # type: ignore[misc]
        use_ns = True

        def getattr(self, path: str, _descriptor: Optional[int] = None) -> dict[str, int]:
            status = os.lstat(backing_directory + path)
            return {key: getattr(status, key) for key in ("st_mode", "st_nlink", "st_size")}

        def readdir(self, path: str, _descriptor: int) -> list[str]:
            return os.listdir(backing_directory + path)

        def create(self, path: str, mode: int) -> int:
            return os.open(backing_directory + path, os.O_RDWR | os.O_CREAT, mode)

        def open(self, path: str, _flags: int) -> int:
            return os.open(backing_directory + path, os.O_RDWR)

        def release(self, _path: str, descriptor: int) -> None:
            os.close(descriptor)

        def truncate(self, path: str, length: int, _descriptor: Optional[int] = None) -> None:
            os.truncate(backing_directory + path, length)

        def read(self, path: str, length: int, offset: int, descriptor: int) -> bytes:
            if list_faults("read", path, offset, length):
                raise OSError(errno.EIO, "injected read error")
            return os.pread(descriptor, length, offset)

        def write(self, path: str, data: bytes, offset: int, descriptor: int) -> int:
            if list_faults("write", path, offset, len(data)):
                raise OSError(errno.EIO, "injected write error")
            cleared_faults.update(
                fault
                for fault in list_faults("read", path, offset, len(data))
                if offset <= fault[2] and fault[2] + fault[3] <= offset + len(data)
            )
            return os.pwrite(descriptor, data, offset)

    FUSE(
        FaultyFileSystem(),
        mount_point,
        foreground=True,
        nothreads=True,
        big_writes=True,
        direct_io=True,
    )


@contextlib.contextmanager
def mount_faulty_shelves(cluster: Cluster, shelves: Sequence[str]
                         ) -> Iterator[Callable[[str, list[Fault]], None]]:
    """Restart the shelves on serve_faulty_files(). Yields set_faults(shelf, faults)."""
    servers = []

    def set_faults(shelf: str, faults: list[Fault]) -> None:
        temporary_path = cluster.directory.parent / "faults.new"
        temporary_path.write_text(json.dumps(faults))
        temporary_path.replace(get_faults_path(cluster, shelf))

    try:
        for shelf in shelves:
            cluster.stop_node(shelf)
            mount_point = cluster.directory / shelf
            backing_directory = mount_point.rename(cluster.directory.parent / shelf)
            mount_point.mkdir()
            set_faults(shelf, [])
            servers.append(
                subprocess.Popen(
                    [
                        sys.executable,
                        "-m",
                        __name__,
                        backing_directory,
                        mount_point,
                        get_faults_path(cluster, shelf),
                    ]
                )
            )
            wait_until(mount_point.is_mount, f"{mount_point} is mounted")
            cluster.run_dev("start", shelf)
            wait_for_repair(cluster)
        yield set_faults
    finally:
        cluster.run_dev("kill", *shelves, expected_status=None)
        for shelf, server in zip(shelves, servers):
            subprocess.run(["umount", "--lazy", cluster.directory / shelf])
            server.kill()


if __name__ == "__main__":
    serve_faulty_files(*sys.argv[1:])
