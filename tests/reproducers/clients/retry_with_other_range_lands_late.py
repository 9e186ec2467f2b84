# Known issue: shows in some runs.
"""A write does not apply after its retry on a second gateway has completed.

A client sends A to a paused gateway. It retries A on a second gateway as two halves, and then
writes B there. The first gateway resumes and applies A, which undoes B.
--early retries the same range at once.
--private-shm retries the same range on a gateway with another /dev/shm.
--other-user retries the same range on a gateway of another user.
--control retries the same range, after the minimum delay and with one /dev/shm.
"""

import contextlib
import signal
import sys
import time

import nbd

from client_support import BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_gateway
from resend_support import start_records_cluster, submit_write

from harness.threads import freeze_process

IS_EARLY = "--early" in sys.argv and not IS_CONTROL
RETRY_DELAY_SECONDS = 1  # A gateway recognizes a retry after 500 ms.
PREFIX_BY_OPTION = {
    "--private-shm": ["unshare", "--mount", "sh", "-c",
                      'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh"],
    # The capability gives it access to the temporary directory.
    "--other-user": ["setpriv", "--reuid", "4001", "--inh-caps", "+dac_override",
                     "--ambient-caps", "+dac_override"],
}
SECOND_PREFIX = [] if IS_CONTROL else [word for option in sys.argv
                                       for word in PREFIX_BY_OPTION.get(option, [])]


def run_case(stack, directory):
    cluster = start_records_cluster(stack, directory)
    first_path, second_path = directory / "first.sock", directory / "second.sock"
    gateway = start_gateway(stack, cluster, "records", first_path)
    start_gateway(stack, cluster.with_prefix(SECOND_PREFIX), "records", second_path)
    first, second = connect_nbd(first_path, "records"), connect_nbd(second_path, "records")
    for client in (second, first):
        client.pwrite(b"0" * BLOCK_SIZE, 0)
    freeze_process(gateway)
    cookie = submit_write(first, b"A")
    time.sleep(0 if IS_EARLY else RETRY_DELAY_SECONDS)
    size = BLOCK_SIZE if IS_CONTROL or IS_EARLY or SECOND_PREFIX else BLOCK_SIZE // 2
    for offset in range(0, BLOCK_SIZE, size):
        second.pwrite(b"A" * size, offset)
    second.pwrite(b"B" * BLOCK_SIZE, 0)
    gateway.send_signal(signal.SIGCONT)
    with contextlib.suppress(nbd.Error):
        while not first.aio_command_completed(cookie):
            assert first.poll(60_000), "the original has no reply after 60 s"
    value = chr(second.pread(BLOCK_SIZE, 0)[0])
    return value != "B", f"the last acknowledged write is B, and the block holds {value}"


run_scenario(run_case)
