"""A write that waits behind many reads is not applied after the reply to its retry.

Case: a volume has a bandwidth limit and two gateways on one machine. A client has 72 reads of 1 MiB
in flight on gateway 1, and then sends a write-zeroes request there. It retries that on gateway 2,
and writes data there. Gateway 1 assumes that at most 16 MiB of requests can wait, so the original
counts as sent after its retry. It is applied, which undoes the data.

--control does not send the request to gateway 1.
"""

import time

from known_case_support import (BLOCK_SIZE, IS_CONTROL, VOLUME, Gateway, nbd, run_script,
                                start_cluster)

READ_SIZE = 1 << 20
READ_COUNT = 72
RETRY_DELAY_SECONDS = 1  # A lower bound: above the 500 ms after which a write counts as a retry.


def poll_connection(handle, duration_seconds):
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        handle.poll(10)


def run_case():
    with start_cluster() as cluster:
        cluster.create_volume(VOLUME, "4M")
        cluster.run("volume", "limit", VOLUME, "--bandwidth", "8M")
        with Gateway(cluster, [VOLUME]) as first, Gateway(cluster, [VOLUME]) as second:
            first_handle, second_handle = first.connect(VOLUME), second.connect(VOLUME)
            for handle in (first_handle, second_handle):
                handle.pwrite(b"0" * BLOCK_SIZE, 0)
            for _ in range(READ_COUNT):
                first_handle.aio_pread(nbd.Buffer(READ_SIZE), READ_SIZE)
            poll_connection(first_handle, RETRY_DELAY_SECONDS / 2)
            if not IS_CONTROL:
                first_handle.aio_zero(BLOCK_SIZE, 0)
            poll_connection(first_handle, RETRY_DELAY_SECONDS)
            second_handle.zero(BLOCK_SIZE, 0)
            second_handle.pwrite(b"A" * BLOCK_SIZE, 0)
            while first_handle.aio_in_flight() > 0:
                first_handle.poll(-1)
            value = bytes(second_handle.pread(BLOCK_SIZE, 0)[:1])
        return value != b"A", f"the last acknowledged write is b'A', and the block holds {value}"


run_script(run_case)
