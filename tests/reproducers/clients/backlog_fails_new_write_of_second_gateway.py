"""Without any fault, a new write gets no error.

Case: a volume has a bandwidth limit and two gateways on one machine. A client has more than 16 MiB
of reads in flight on gateway 1. It zeroes a block through gateway 2, gets the reply, writes data
there, and then zeroes the block through gateway 1. Nothing is retried, but that request gets EIO,
because the gateway assumes that it was sent before the connection's backlog began.

--control zeroes another block through gateway 2.
"""

import signal
import time

import nbd

from harness.gateway import Gateway
from harness.log_damage import VOLUME
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.threads import freeze_process
from harness.units import BLOCK_SIZE

READ_SIZE = 1 << 20
READ_COUNT = 48
BACKLOG_SECONDS = 1  # A lower bound: above the 500 ms after which a write counts as a retry.


def wait_for_reply(handle, cookie):
    while not handle.aio_command_completed(cookie):
        handle.poll(-1)


def poll_connection(handle, duration_seconds):
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        handle.poll(10)


def run_case():
    with start_manual_cluster() as cluster:
        cluster.create_volume(VOLUME, "4M")
        cluster.run("volume", "limit", VOLUME, "--bandwidth", "8M")
        cluster.run("volume", "share", VOLUME)
        with (Gateway(cluster, [VOLUME], "--allow-duplicate-writes") as first,
              Gateway(cluster, [VOLUME], "--allow-duplicate-writes") as second):
            first_handle, second_handle = first.connect(VOLUME), second.connect(VOLUME)
            for handle in (first_handle, second_handle):
                handle.pwrite(b"0" * BLOCK_SIZE, 0)
            # Gateway 1 must receive all reads at once. The error is correct if some remain in its
            # socket, where they would stay until the limit has admitted the earlier ones.
            freeze_process(first.process)
            for _ in range(READ_COUNT):
                first_handle.aio_pread(nbd.Buffer(READ_SIZE), READ_SIZE)
            first.process.send_signal(signal.SIGCONT)
            poll_connection(first_handle, BACKLOG_SECONDS)
            second_handle.zero(BLOCK_SIZE, BLOCK_SIZE if IS_CONTROL else 0)
            second_handle.pwrite(b"A" * BLOCK_SIZE, 0)
            # The error is correct if a busy machine stalls gateway 1 for this whole interval.
            poll_connection(first_handle, BACKLOG_SECONDS)
            try:
                wait_for_reply(first_handle, first_handle.aio_zero(BLOCK_SIZE, 0))
            except nbd.Error as error:
                return True, f"the new write-zeroes request got {error.errno}"
            value = bytes(second_handle.pread(BLOCK_SIZE, 0)[:1])
        return value != b"\0", f"the request succeeded, and the block holds {value}"


run_script(run_case)
