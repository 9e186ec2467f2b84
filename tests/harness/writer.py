"""NBD load that compares every read with a model of the volume."""

import random
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, Optional

from harness.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

SECTOR_SIZE = 512
REQUEST_SIZES = (512, 1536, 4096, 4096, 8192, 16384, 65536)
MEBIBYTE = 1 << 20


class VerifyingWriter:
    """The only writer of the first region_size bytes of a volume, which start as zeros.

    Requests are sequential, so every read must equal expected_contents exactly.
    """

    def __init__(self, handle: Any, region_size: int = 8 * MEBIBYTE, seed: object = 0) -> None:
        self.handle = handle  # A libnbd handle. It may be replaced while the load is stopped.
        self.expected_contents = bytearray(region_size)
        self.write_count = 0
        self.longest_pause_seconds = 0.0
        self._random = random.Random(str(seed))
        self._stop_requested = threading.Event()
        self._executor = ThreadPoolExecutor(max_workers=1)
        self._load: Optional[Future[None]] = None

    def write_batch(self, write_count: int = 200) -> None:
        """Issue write_count random writes, each followed by a random verified read."""
        for _ in range(write_count):
            start_time = time.monotonic()
            offset, length = self._choose_range()
            data = self._random.randbytes(length)
            self.handle.pwrite(data, offset)
            self.expected_contents[offset:offset + length] = data
            self.write_count += 1
            self._verify_range(*self._choose_range())
            pause_seconds = time.monotonic() - start_time
            self.longest_pause_seconds = max(self.longest_pause_seconds, pause_seconds)

    def start_load(self) -> None:
        """Write and verify on a background thread until stop_load()."""
        self._stop_requested.clear()
        self._load = self._executor.submit(self._run_load)

    def wait_for_progress(self, write_count: int = 100) -> None:
        """Wait until write_count more writes are acknowledged. Raise the load's error, if any."""
        assert self._load is not None, "start_load() has not been called"
        load = self._load
        target_count = self.write_count + write_count
        wait_until(lambda: self.write_count >= target_count or load.done(), "writes proceed")
        if load.done():
            load.result()

    def stop_load(self) -> None:
        self._stop_requested.set()
        if self._load is not None:
            self._load.result(DEFAULT_TIMEOUT_SECONDS)

    def verify_contents(self) -> None:
        """Stop the load and read back the whole region."""
        self.stop_load()
        region_size = len(self.expected_contents)
        for offset in range(0, region_size, MEBIBYTE):
            self._verify_range(offset, min(MEBIBYTE, region_size - offset))

    def _run_load(self) -> None:
        while not self._stop_requested.wait(0.001):
            self.write_batch(4)

    def _choose_range(self) -> tuple[int, int]:
        length = self._random.choice(REQUEST_SIZES)
        last_offset = len(self.expected_contents) - length
        return self._random.randrange(0, last_offset + 1, SECTOR_SIZE), length

    def _verify_range(self, offset: int, length: int) -> None:
        actual = self.handle.pread(length, offset)
        expected = self.expected_contents[offset:offset + length]
        if actual != expected:
            index = next(index for index in range(length) if actual[index] != expected[index])
            raise AssertionError(
                f"a read of {length} bytes at offset {offset} differs from the acknowledged "
                f"writes at offset {offset + index}, after {self.write_count} writes"
            )
