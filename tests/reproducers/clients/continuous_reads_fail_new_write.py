"""Without any fault, a new write gets no error while its connection reads continuously.

Case: two gateways of one machine share a volume. A client keeps 128 reads of 256 KiB in flight on
gateway 1. It zeroes a block through gateway 2, gets the reply, and writes data there. Seconds
later, after its queue has been replaced many times, it zeroes the block through gateway 1. That
request gets EIO, because the gateway assumes that it was sent before the first read.
threads.mode=always makes that certain. Without it, the bug shows if no sample finds the socket
empty.

--control zeroes another block through gateway 2.
"""

import collections
import time

import nbd

from harness.gateway import Gateway
from harness.log_damage import VOLUME
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE

READ_SIZE = 256 << 10
QUEUE_DEPTH = 128


class ReadLoad:
    def __init__(self, handle):
        self.handle = handle
        self.reads = collections.deque()
        self.read_count = 0
        self.max_latency_seconds = 0

    def submit_reads(self, duration_seconds):
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            while len(self.reads) < QUEUE_DEPTH:
                cookie = self.handle.aio_pread(nbd.Buffer(READ_SIZE), READ_SIZE)
                self.reads.append((cookie, time.monotonic()))
            self.handle.poll(10)
            while self.reads and self.handle.aio_command_completed(self.reads[0][0]):
                latency_seconds = time.monotonic() - self.reads.popleft()[1]
                self.max_latency_seconds = max(self.max_latency_seconds, latency_seconds)
                self.read_count += 1


def run_case():
    with start_manual_cluster(settings={"threads.mode": "always"}) as cluster:
        cluster.create_volume(VOLUME, "4M")
        cluster.run("volume", "share", VOLUME)
        with (Gateway(cluster, [VOLUME], "--allow-duplicate-writes") as first,
              Gateway(cluster, [VOLUME], "--allow-duplicate-writes") as second):
            first_handle, second_handle = first.connect(VOLUME), second.connect(VOLUME)
            for handle in (first_handle, second_handle):
                handle.pwrite(b"0" * BLOCK_SIZE, 0)
            load = ReadLoad(first_handle)
            load.submit_reads(1.5)
            second_handle.zero(BLOCK_SIZE, BLOCK_SIZE if IS_CONTROL else 0)
            second_handle.pwrite(b"A" * BLOCK_SIZE, 0)
            load.submit_reads(5)
            summary = f"after {load.read_count} reads of at most {load.max_latency_seconds:.2f} s"
            cookie = first_handle.aio_zero(BLOCK_SIZE, 0)
            try:
                while not first_handle.aio_command_completed(cookie):
                    first_handle.poll(-1)
            except nbd.Error as error:
                return True, f"{summary}, the new write-zeroes request got {error.errno}"
            value = bytes(second_handle.pread(BLOCK_SIZE, 0)[:1])
        return value != b"\0", f"{summary}, the request succeeded, and the block holds {value}"


run_script(run_case)
