"""A pair can be stopped once `pair remove` has returned, with any copy of the cluster file.

The operator's copy is from before the pair was added. `pair remove` takes the pair for a lost one
and does not wait for idle hosts. The pair is stopped right after the move of its last volume, and
the idle gateway's next write waits forever.
--control uses the current cluster file.
"""

import shutil
import time

import nbd

from harness.client_processes import connect_nbd, start_gateway
from harness.cluster import Cluster
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE

WRITE_TIMEOUT_SECONDS = 20


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pool_size="128M")
    older_path = shutil.copy(cluster.config_path, cluster.directory / "operator.toml")
    operator = cluster if IS_CONTROL else Cluster(cluster.directory,
                                                  host_file=older_path)
    cluster.run_dev("add-pair")
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records", "4M", "pair1-a")
    host = register_host(cluster, "db1", "records")
    socket_path = directory / "records.sock"
    start_gateway(stack, host, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    client.pwrite(b"A" * BLOCK_SIZE, 0)
    operator.run("volume", "move", "records", "--to", "pair0")
    operator.run("pair", "drain", "pair1")
    start_time = time.monotonic()
    operator.run("pair", "remove", "pair1")
    summary = f"pair remove took {time.monotonic() - start_time:.1f} s"
    cluster.run_dev("kill", "pair1-a-watchdog", "pair1-b-watchdog", "pair1-a", "pair1-b")
    cookie = client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"B" * BLOCK_SIZE)), 0)
    deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
    while not client.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return True, f"{summary}, and a write had no reply after {WRITE_TIMEOUT_SECONDS} s"
        client.poll(100)
    return False, f"{summary}, and a write succeeded"


run_scenario(run_case)
