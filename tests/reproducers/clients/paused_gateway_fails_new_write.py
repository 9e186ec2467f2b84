"""A write that nobody has retried succeeds after a pause of its gateway.

A client alternates between two gateways, with one request at a time. While the first is paused, it
zeroes a block and writes it on the second. It then zeroes the block on the first, which resumes and
answers with EIO. --control leaves the earlier zeroing out.
"""

import signal
import time

import nbd

from harness.client_processes import connect_nbd, start_gateway
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.threads import freeze_process
from harness.units import BLOCK_SIZE


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M", "--shared")
    gateway = start_gateway(stack, cluster, "records", directory / "first.sock",
                            "--allow-duplicate-writes")
    start_gateway(stack, cluster, "records", directory / "second.sock", "--allow-duplicate-writes")
    first, second = (connect_nbd(directory / f"{name}.sock", "records")
                     for name in ("first", "second"))
    first.pwrite(b"0" * BLOCK_SIZE, 0)
    freeze_process(gateway)
    time.sleep(1)
    if not IS_CONTROL:
        second.zero(BLOCK_SIZE, 0)
    second.pwrite(b"B" * BLOCK_SIZE, 0)
    cookie = first.aio_zero(BLOCK_SIZE, 0)
    gateway.send_signal(signal.SIGCONT)
    try:
        while not first.aio_command_completed(cookie):
            first.poll(-1)
    except nbd.Error as error:
        return True, f"the new request failed: {error}"
    return second.pread(BLOCK_SIZE, 0) != bytes(BLOCK_SIZE), "the new request succeeded"


run_scenario(run_case)
