# Known issue: shows in every run.
"""A read-only gateway serves new clients after a move and a restore of its volume.

The idle gateway has no client. The volume moves, and is restored before the gateway has followed,
which takes up to 5 s. From then on it refuses every handshake, as if the volume had been deleted.
The gateway is paused during the two commands, so that the script does not depend on their speed.
--control lets the gateway follow before the restore.
"""

import signal

import nbd

from harness.client_processes import connect_nbd, start_gateway
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE


def read_block(socket_path):
    client = connect_nbd(socket_path, "records")
    client.pread(BLOCK_SIZE, 0)
    client.shutdown()


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "4M")
    cluster.run("snapshot", "create", "records@nightly")
    socket_path = directory / "records.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path, "--read-only")
    read_block(socket_path)
    if not IS_CONTROL:
        gateway.send_signal(signal.SIGSTOP)
    cluster.run("volume", "move", "records", "--to", "pair0-b")
    if IS_CONTROL:
        read_block(socket_path)
    cluster.run("snapshot", "restore", "records@nightly", "--yes")
    gateway.send_signal(signal.SIGCONT)
    try:
        read_block(socket_path)
    except nbd.Error as error:
        return True, f"a new client got: {error}"
    return False, "a new client read the restored volume"


run_scenario(run_case)
