# Known issue: shows in some runs.
"""A client's share of a volume's limit does not depend on the other client's gateway.

A volume has a limit of 200 IOPS. One client keeps 256 writes in flight, so each waits for over
500 ms. A second client has one in flight, on another gateway of the machine, which suspends the
first gateway repeatedly. The first client gets under 75% of the throughput that it has when both
use one gateway. --control uses one gateway for both measurements.
"""

import time

from client_support import BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_gateway
from resend_support import start_records_cluster, submit_write

QUEUE_DEPTH = 256
MEASUREMENT_SECONDS = 6


def count_completed_writes(first, second):
    """Return the number of writes that first completes in MEASUREMENT_SECONDS."""
    write_count = 0
    deadline = time.monotonic() + MEASUREMENT_SECONDS
    while time.monotonic() < deadline:
        while first.aio_in_flight() < QUEUE_DEPTH:
            write_count += 1
            submit_write(first, b"A", (1 + write_count % 1000) * BLOCK_SIZE)
        if not second.aio_in_flight():
            submit_write(second, b"B")
        for client in (first, second):
            client.poll(1)
    write_count -= first.aio_in_flight()
    for client in (first, second):
        while client.aio_in_flight():
            assert client.poll(60_000), "no write has completed for 60 s"
    return write_count


def run_case(stack, directory):
    cluster = start_records_cluster(stack, directory)
    cluster.run("volume", "limit", "records", "--iops", 200)
    first_path, second_path = directory / "first.sock", directory / "second.sock"
    for path in (first_path, second_path):
        start_gateway(stack, cluster, "records", path)
    first = connect_nbd(first_path, "records")
    expected_count, write_count = (
        count_completed_writes(first, connect_nbd(path, "records"))
        for path in (first_path, first_path if IS_CONTROL else second_path))
    return (write_count < 0.75 * expected_count,
            f"it completed {expected_count} writes with one gateway, and then {write_count}")


run_scenario(run_case)
