"""A write that waits behind a full socket is not applied after the reply to its retry.

Case: a volume has a bandwidth limit and two gateways on one machine. A client with an SO_SNDBUF of
32 KiB fills its socket to gateway 1 with reads, and then submits a write-zeroes request there. It
retries that on gateway 2, and writes data there. The full socket holds less than 4 KiB, so gateway
1 assumes that no request waits behind it. It applies the original, which undoes the data.

--control keeps the default size of the buffer.
"""

import os
import socket
import time

from known_case_support import (BLOCK_SIZE, IS_CONTROL, VOLUME, Gateway, nbd, run_script,
                                start_cluster)

LARGE_READ_SIZE = 1 << 20
LARGE_READ_COUNT = 40
SMALL_READ_COUNT = 400
SEND_BUFFER_SIZE = 32 * 1024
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
            if not IS_CONTROL:
                with socket.socket(fileno=os.dup(first_handle.aio_get_fd())) as connection:
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_SIZE)
            for _ in range(LARGE_READ_COUNT):
                first_handle.aio_pread(nbd.Buffer(LARGE_READ_SIZE), LARGE_READ_SIZE)
            poll_connection(first_handle, RETRY_DELAY_SECONDS / 2)
            for _ in range(SMALL_READ_COUNT):
                first_handle.aio_pread(nbd.Buffer(512), LARGE_READ_SIZE)
            first_handle.aio_zero(BLOCK_SIZE, 0)
            poll_connection(first_handle, RETRY_DELAY_SECONDS)
            second_handle.zero(BLOCK_SIZE, 0)
            second_handle.pwrite(b"A" * BLOCK_SIZE, 0)
            while first_handle.aio_in_flight() > 0:
                first_handle.poll(-1)
            value = bytes(second_handle.pread(BLOCK_SIZE, 0)[:1])
        return value != b"A", f"the last acknowledged write is b'A', and the block holds {value}"


run_script(run_case)
