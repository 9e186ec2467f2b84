"""Verifying load on a block device, for a Guest.

    python3 -m harness.device_load DEVICE STATUS_FILE [WRITER_COUNT]

It replaces STATUS_FILE with a JSON object ten times a second. On SIGTERM, it reads everything back.
"""

import json
import mmap
import os
import signal
import sys
import traceback
from pathlib import Path

from harness.writer import MEBIBYTE, VerifyingWriter

WRITER_COUNT = 8
REGION_SIZE = 2 * MEBIBYTE


class DeviceRegion:
    """The part of a device from first_offset on, with direct I/O and the methods of libnbd."""

    def __init__(self, path: str, first_offset: int) -> None:
        self._descriptor = os.open(path, os.O_RDWR | os.O_DIRECT)
        self._first_offset = first_offset
        self._aligned_buffer = memoryview(mmap.mmap(-1, REGION_SIZE))

    def pwrite(self, data: bytes, offset: int) -> None:
        buffer = self._aligned_buffer[:len(data)]
        buffer[:] = data
        assert os.pwrite(self._descriptor, buffer, self._first_offset + offset) == len(data)

    def pread(self, length: int, offset: int) -> bytes:
        buffer = self._aligned_buffer[:length]
        assert os.preadv(self._descriptor, [buffer], self._first_offset + offset) == length
        return bytes(buffer)


def write_status(path: Path, writers: list[VerifyingWriter], **fields: object) -> None:
    fields["write_count"] = min(writer.write_count for writer in writers)
    fields["longest_pause_seconds"] = max(writer.longest_pause_seconds for writer in writers)
    temporary_path = path.with_suffix(".new")
    temporary_path.write_text(json.dumps(fields))
    temporary_path.rename(path)


def run_load(device_path: str, status_path: Path, writer_count: int = WRITER_COUNT) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    writers = [
        VerifyingWriter(DeviceRegion(device_path, index * REGION_SIZE), REGION_SIZE, seed=index)
        for index in range(writer_count)
    ]
    try:
        for writer in writers:
            writer.handle.pwrite(bytes(REGION_SIZE), 0)
            writer.start_load()
        while not signal.sigtimedwait([signal.SIGTERM], 0.1):
            for writer in writers:
                writer.wait_for_progress(0)
            write_status(status_path, writers)
        for writer in writers:
            writer.verify_contents()
        write_status(status_path, writers, is_verified=True)
    except Exception:
        write_status(status_path, writers, error=traceback.format_exc())
        raise


if __name__ == "__main__":
    run_load(sys.argv[1], Path(sys.argv[2]), *map(int, sys.argv[3:]))
