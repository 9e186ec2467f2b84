# Extended: it measures throughput. GatewayFailoverTest covers the bug.
"""Requests above a volume's limit are delayed, and its hosts take turns at the limit.

Trigger: two gateways write separate ranges of a shared volume with a limit of 10 IOPS.
Effect: together they complete little more than half of the limit, and their latency doubles.
Cause: the limit leaves more than GatewayWriteHistory::kSilenceTimeout between a session's writes,
so each is refused once. The refused writes are charged to the limit too.
--control uses one gateway for both clients.
"""

import concurrent.futures
import time

from harness.client_processes import connect_nbd, make_block, start_gateway
from harness.hosts import register_sharing_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE

LIMIT_IOPS = 10
DURATION_SECONDS = 10


def count_writes(handle, offset):
    write_count = 0
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        handle.pwrite(make_block("data"), offset)
        write_count += 1
    return write_count


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "4M", options=["--shared"])
    host = register_sharing_host(cluster, "db1", "records")
    cluster.run("volume", "limit", "records", "--iops", LIMIT_IOPS)
    paths = [directory / "1.sock", directory / ("1.sock" if IS_CONTROL else "2.sock")]
    for path in set(paths):
        start_gateway(stack, host, "records", path)
    handles = [connect_nbd(path, "records") for path in paths]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rate = sum(executor.map(count_writes, handles, (0, BLOCK_SIZE))) / DURATION_SECONDS
    return rate < 0.75 * LIMIT_IOPS, f"{rate} writes/s at a limit of {LIMIT_IOPS}"


run_scenario(run_case)
