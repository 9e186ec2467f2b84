"""Data disks of POOL on a FUSE file system whose operations fail or hang on request."""

import errno
import multiprocessing
import os
import subprocess
import time
from typing import Optional

from fusepy import FUSE, Operations

from harness.cluster import Cluster
from harness.pool_disks import count_data_disks, get_disk_path
from harness.waiting import wait_until


def serve_disks(backing: str, mount_point: str) -> None:
    """Run a FUSE file system. While backing/NAME.bad holds an offset, reads of that 4 KiB sector
    of NAME fail with EIO. A write of the sector repairs it, as on a disk that remaps sectors.
    While backing/NAME.OPERATION exists, that operation fails, or hangs if the file holds "hang"."""

    def read_marker(path: str) -> Optional[str]:
        try:
            with open(backing + path) as file:
                return file.read()
        except FileNotFoundError:
            return None

    def check_operation(path: str, operation: str) -> None:
        while (marker := read_marker(f"{path}.{operation}")) == "hang":
            time.sleep(0.1)
        if marker is not None:
            raise OSError(errno.EIO, operation)

    def covers_bad_sector(path: str, offset: int, length: int) -> bool:
        marker = read_marker(path + ".bad")
        return offset <= int(marker or -1) < offset + length

    class Disks(Operations):  # type: ignore[misc]
        use_ns = True

        def getattr(self, path: str, _descriptor: Optional[int] = None) -> dict[str, int]:
            status = os.lstat(backing + path)
            return {key: getattr(status, key) for key in ("st_mode", "st_nlink", "st_size")}

        def open(self, path: str, _flags: int) -> int:
            return os.open(backing + path, os.O_RDWR)

        def release(self, _path: str, descriptor: int) -> None:
            os.close(descriptor)

        def truncate(self, path: str, length: int, _descriptor: Optional[int] = None) -> None:
            os.truncate(backing + path, length)

        def read(self, path: str, length: int, offset: int, descriptor: int) -> bytes:
            check_operation(path, "read")
            if covers_bad_sector(path, offset, length):
                raise OSError(errno.EIO, "unreadable sector")
            return os.pread(descriptor, length, offset)

        def write(self, path: str, data: bytes, offset: int, descriptor: int) -> int:
            if offset >= 8192 or read_marker(path + ".label") is None:
                check_operation(path, "write")
            if covers_bad_sector(path, offset, len(data)):
                os.unlink(backing + path + ".bad")
            return os.pwrite(descriptor, data, offset)

        def fsync(self, path: str, _is_data_only: int, _descriptor: int) -> None:
            check_operation(path, "fsync")

    FUSE(Disks(), mount_point, foreground=True, big_writes=True, direct_io=True)


def mount_failing_disks(cluster: Cluster) -> None:
    """Serve the data disks of POOL through FUSE. Their contents are then in backing/."""
    cluster.run_dev("down")
    backing, mount_point = f"{cluster.directory}/backing", f"{cluster.directory}/mount"
    os.mkdir(backing)
    os.mkdir(mount_point)
    for shelf_index in range(3):
        for disk_index in range(count_data_disks(cluster)):
            path = get_disk_path(cluster, shelf_index, disk_index)
            os.rename(path, f"{backing}/{shelf_index}-{disk_index}")
            os.symlink(f"{mount_point}/{shelf_index}-{disk_index}", path)
    file_system = multiprocessing.Process(target=serve_disks, args=(backing, mount_point))
    file_system.start()
    cluster.resources.callback(subprocess.call, ["umount", "--lazy", mount_point])
    cluster.resources.callback(file_system.kill)
    wait_until(lambda: os.path.ismount(mount_point), "FUSE is mounted")
    cluster.run_dev("up")


def set_disk_fault(cluster: Cluster, shelf_index: int, disk_index: int, operation: str,
                   fault: Optional[str]) -> None:
    """Make an operation of a disk in mount_failing_disks() "fail" or "hang".

    None ends the fault.
    """
    path = f"{cluster.directory}/backing/{shelf_index}-{disk_index}.{operation}"
    if fault is None:
        os.unlink(path)
        return
    with open(path + ".new", "w") as file:
        file.write(fault)
    os.rename(path + ".new", path)


def start_rebuild(cluster: Cluster, shelf_index: int) -> None:
    """Restart a shelf with empty data disks in mount_failing_disks()."""
    cluster.run_dev("kill", f"pair0-shelf{shelf_index}")
    for disk_index in range(count_data_disks(cluster)):
        path = f"{cluster.directory}/backing/{shelf_index}-{disk_index}"
        size = os.path.getsize(path)
        os.truncate(path, 0)
        os.truncate(path, size)
    cluster.run_dev("start", f"pair0-shelf{shelf_index}")
