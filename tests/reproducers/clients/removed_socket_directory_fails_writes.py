"""A connected client keeps writing after the directory of its gateway's socket has been removed.

A second gateway of the machine has attached the volume, and never had a client. Every write that
follows an idle second then needs SOCKET.clients, and fails. --control keeps the directory.
"""

import shutil
import time

import nbd

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_cluster,
                            start_gateway)


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M")
    socket_directory = directory / "run"
    socket_directory.mkdir()
    start_gateway(stack, cluster, "records", directory / "standby.sock")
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
