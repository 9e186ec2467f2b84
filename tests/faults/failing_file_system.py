"""A FUSE file system whose fsync fails once and discards the unsynced writes, as Linux's can.

Usage: failing_file_system.py BACKING_DIRECTORY MOUNT_POINT TRIGGER_FILE

While TRIGGER_FILE exists, the next fsync with unsynced writes of a file whose name contains the
trigger's text undoes those writes, fails with EIO and removes TRIGGER_FILE. A retry succeeds.

While TRIGGER_FILE with the suffix ".rate" exists, the reads and writes of all files pass one queue
with that many bytes per second. While it exists with the suffix ".busy", each request for
attributes takes 3 s, as it would behind a long queue.
"""

import contextlib
import errno
import os
import sys
import time
from collections import defaultdict
from pathlib import Path

from fusepy import FUSE, Operations


class FailingFileSystem(Operations):  # type: ignore[misc]
    use_ns = True

    def __init__(self, backing_directory: str, trigger_file: Path) -> None:
        self._root = backing_directory
        self._trigger_file = trigger_file
        self._undo_logs: dict[str, list[tuple[int, bytes]]] = defaultdict(list)

    def getattr(self, path: str, _descriptor: int | None = None) -> dict[str, int]:
        if self._trigger_file.with_suffix(".busy").exists():
            time.sleep(3)
        status = os.lstat(self._root + path)
        return {key: getattr(status, key) for key in ("st_mode", "st_nlink", "st_size")}

    def readdir(self, path: str, _descriptor: int) -> list[str]:
        return os.listdir(self._root + path)

    def create(self, path: str, mode: int) -> int:
        return os.open(self._root + path, os.O_RDWR | os.O_CREAT, mode)

    def open(self, path: str, _flags: int) -> int:
        return os.open(self._root + path, os.O_RDWR)

    def release(self, _path: str, descriptor: int) -> None:
        os.close(descriptor)

    def truncate(self, path: str, length: int, _descriptor: int | None = None) -> None:
        os.truncate(self._root + path, length)

    def read(self, _path: str, length: int, offset: int, descriptor: int) -> bytes:
        self._wait_for_transfer(length)
        return os.pread(descriptor, length, offset)

    def write(self, path: str, data: bytes, offset: int, descriptor: int) -> int:
        self._wait_for_transfer(len(data))
        self._undo_logs[path].append((offset, os.pread(descriptor, len(data), offset)))
        return os.pwrite(descriptor, data, offset)

    def fsync(self, path: str, _is_data_only: int, descriptor: int) -> None:
        undo_log = self._undo_logs.pop(path, [])
        if undo_log and self._trigger_file.exists() and self._trigger_file.read_text() in path:
            for offset, previous_data in reversed(undo_log):
                os.pwrite(descriptor, previous_data, offset)
            self._trigger_file.unlink()
            raise OSError(errno.EIO, "injected fsync failure")

    def _wait_for_transfer(self, length: int) -> None:
        with contextlib.suppress(FileNotFoundError):
            time.sleep(length / int(self._trigger_file.with_suffix(".rate").read_text()))


if __name__ == "__main__":
    FUSE(FailingFileSystem(sys.argv[1], Path(sys.argv[3])), sys.argv[2],
         foreground=True, nothreads=True, big_writes=True)
