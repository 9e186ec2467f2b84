"""A gateway follows its volume back to a pool that it last used before a credential rotation.

The volume moves, and the host's credential is rotated with an overlap. Later the gateway is paused
for longer than session.expiry, and then writes again. The volume moves back. The gateway takes the
ended session in that pool for a revocation, and all its requests fail until it restarts.
--control leaves the rotation out.
"""

import signal
import time

import nbd

from harness.client_processes import connect_nbd, start_gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE

EXPIRY_SECONDS = 3


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, settings={"session.expiry": f"{EXPIRY_SECONDS}s"})
    cluster.create_volume("records", "4M")
    host = register_host(cluster, "db1", "records")
    socket_path = directory / "records.sock"
    gateway = start_gateway(stack, host, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    client.pwrite(b"A" * BLOCK_SIZE, 0)
    cluster.run("volume", "move", "records", "--to", "pair0-b")
    client.pwrite(b"B" * BLOCK_SIZE, 0)
    if not IS_CONTROL:
        new_path = directory / "db1.toml"
        cluster.run("host", "rotate", "db1", "--overlap", "manual", "--output", new_path)
        new_path.replace(host.host_file)
        cluster.run("host", "finish-rotation", "db1")
    time.sleep(1)
    client.pwrite(b"C" * BLOCK_SIZE, 0)
    gateway.send_signal(signal.SIGSTOP)
    time.sleep(3 * EXPIRY_SECONDS)
    gateway.send_signal(signal.SIGCONT)
    client.pwrite(b"D" * BLOCK_SIZE, 0)
    cluster.run("volume", "move", "records", "--to", "pair0-a")
    try:
        client.pwrite(b"E" * BLOCK_SIZE, 0)
    except nbd.Error as error:
        log_lines = cluster.read_logs()["gateway"].splitlines()
        return True, f"the write after the move back got {error.errno}: {log_lines[-1]}"
    return False, "the write after the move back succeeded"


run_scenario(run_case)
