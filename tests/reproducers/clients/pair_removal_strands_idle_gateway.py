"""A pair can be stopped once `pair drain` and `pair remove` have returned.

An idle gateway learns of a move only from the source, which it asks every 5 s. `pair drain` waits
for that only if it has moved a volume itself. Here `volume move` has moved the last one. The pair
is stopped right after its removal, and the gateway's next write waits forever.
--control waits 6 s before it stops the pair.
"""

import time

import nbd

from harness.client_processes import connect_nbd, start_gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE

LOCATION_CHECK_SECONDS = 5
WRITE_TIMEOUT_SECONDS = 20


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, "--pairs", 2, pool_size="128M")
    cluster.create_volume("records", "4M")
    host = register_host(cluster, "db1", "records")
    socket_path = directory / "records.sock"
    start_time = time.monotonic()
    start_gateway(stack, host, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    client.pwrite(b"A" * BLOCK_SIZE, 0)
    cluster.run("volume", "move", "records", "--to", "pair1")
    cluster.run("pair", "drain", "pair0")
    cluster.run("pair", "remove", "pair0")
    if IS_CONTROL:
        time.sleep(LOCATION_CHECK_SECONDS + 1)
    cluster.run_dev("kill", "pair0-a-watchdog", "pair0-b-watchdog", "pair0-a", "pair0-b")
    summary = f"pair0 stopped {time.monotonic() - start_time:.1f} s after the gateway's start"
    cookie = client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"B" * BLOCK_SIZE)), 0)
    deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
    while not client.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return True, f"{summary}, and a write had no reply after {WRITE_TIMEOUT_SECONDS} s"
        client.poll(100)
    return False, f"{summary}, and a write succeeded"


run_scenario(run_case)
