"""A connected client keeps writing after the directory of its gateway's socket has been removed.

Every write that follows an idle second needs a file in that directory, and fails.
--control keeps the directory.
"""

import shutil
import time

import nbd

from harness.client_processes import connect_nbd, start_gateway
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M")
    socket_directory = directory / "run"
    socket_directory.mkdir()
    start_gateway(stack, cluster, "records", socket_directory / "nbd.sock")
    client = connect_nbd(socket_directory / "nbd.sock", "records")
    if not IS_CONTROL:
        shutil.rmtree(socket_directory)
    errors = []
    for _ in range(10):
        try:
            client.pwrite(b"A" * BLOCK_SIZE, 0)
        except nbd.Error as error:
            errors.append(str(error))
        time.sleep(0.2)
    return bool(errors), f"{len(errors)} of 10 writes failed {errors[:1]}"


run_scenario(run_case)
