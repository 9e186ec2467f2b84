"""Threads that write through NBD and measure the pauses."""

import contextlib
import os
import random
import threading
import time
from typing import Any, Optional

import nbd

from harness.attachment import connect_uri
from harness.gateway import Gateway
from harness.reproducer import PAUSE_LIMIT_SECONDS, Verdict
from harness.units import BLOCK_SIZE, KIB
from harness.waiting import poll_until, wait_until


class RandomWriter:
    """Random NBD writes.

    With rate, an open loop whose pauses count from each write's intended start.
    """

    def __init__(self, gateway: Gateway, volume: str, write_size: int = 4 * KIB, depth: int = 1,
                 rate: Optional[float] = None) -> None:
        self.handle = gateway.connect(volume)
        self.write_size, self.depth, self.rate = write_size, depth, rate
        self.start_times: dict[int, float] = {}
        self.errors: list[int] = []
        self.longest_pause, self.write_count, self.is_stopping = 0.0, 0, False
        self.thread = threading.Thread(target=self._run_writes, daemon=True)
        self.thread.start()

    def get_longest_pause(self) -> float:
        """Includes the writes that are still unanswered."""
        return max(
            [
                self.longest_pause,
                *(time.monotonic() - start for start in list(self.start_times.values())),
            ]
        )

    def stop(self) -> None:
        self.is_stopping = True

    def _complete_write(self, index: int, error: Any) -> int:
        self.longest_pause = max(self.longest_pause, time.monotonic() - self.start_times.pop(index))
        self.write_count += 1
        if error.value:
            self.errors.append(error.value)
        return 1

    def _run_writes(self) -> None:
        data = nbd.Buffer.from_bytearray(bytearray(os.urandom(self.write_size)))
        slot_count, start, index = self.handle.get_size() // self.write_size, time.monotonic(), 0
        with contextlib.suppress(nbd.Error):
            while not self.is_stopping or self.start_times:
                while not self.is_stopping and len(self.start_times) < self.depth:
                    intended = start + index / self.rate if self.rate else time.monotonic()
                    if intended > time.monotonic():
                        break
                    self.start_times[index] = intended
                    self.handle.aio_pwrite(
                        data,
                        random.randrange(slot_count) * self.write_size,
                        lambda error, index=index: self._complete_write(index, error),
                    )
                    index += 1
                self.handle.poll(2) if self.start_times else time.sleep(0.002)


class OverwritingWriter:
    """A thread that reads each block back before it overwrites it, and measures the pauses."""

    def __init__(self, uri: str, block_count: int = 256) -> None:
        self.handle = connect_uri(uri)
        self.block_count = block_count
        self.error: Optional[str] = None
        self.write_count = 0
        self.max_pause_seconds = 0.0
        self.progress_time = time.monotonic()
        self.is_stopping = False
        self.thread = threading.Thread(target=self.write_blocks, daemon=True)
        self.thread.start()
        wait_until(lambda: self.write_count > 10 or self.error, "the first writes")

    def write_blocks(self) -> None:
        contents: dict[int, bytes] = {}
        try:
            while not self.is_stopping:
                offset = self.write_count % self.block_count * BLOCK_SIZE
                if offset in contents and self.handle.pread(BLOCK_SIZE, offset) != contents[offset]:
                    self.error = f"wrong data at offset {offset}"
                    return
                contents[offset] = os.urandom(BLOCK_SIZE)
                self.handle.pwrite(contents[offset], offset)
                self.max_pause_seconds = self.get_max_pause()
                self.progress_time = time.monotonic()
                self.write_count += 1
                time.sleep(0.002)
        except nbd.Error as error:
            self.error = str(error)

    def get_max_pause(self) -> float:
        return max(self.max_pause_seconds, time.monotonic() - self.progress_time)

    def verify_progress(self, timeout_seconds: float = 30) -> Verdict:
        """Wait for one pass over the blocks. Return (has_bug, summary)."""
        target_count = self.write_count + self.block_count
        is_complete = poll_until(
            lambda: self.write_count > target_count or self.error, timeout_seconds
        )
        pause_seconds = self.get_max_pause()
        return (
            bool(self.error) or not is_complete or pause_seconds > PAUSE_LIMIT_SECONDS,
            (
                f"{self.write_count} writes, longest pause {pause_seconds:.1f} s"
                f"{'' if is_complete else ' and not resumed'}, error: {self.error}"
            ),
        )
