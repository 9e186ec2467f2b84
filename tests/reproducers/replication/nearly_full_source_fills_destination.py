# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""REP6: either site gives up points or updates rather than refuse a host's write.

Trigger: the source's pool is nearly full, and a host overwrites 6 MiB of a replicated 32 MiB volume
in bursts, as a database does at its checkpoints. No write fails at the source.

Effect: each burst makes the source delete its recovery points and send a full copy. After each
full copy the destination keeps its previous point as an ordinary snapshot, which shares no block
with the new one. Nothing limits their number or deletes them, and no event reports them. They fill
the destination's pool, so that an unrelated host of the destination gets ENOSPC, and the
replication stays interrupted after the source has been given space.

Cause: src/pool/replicas/replica_updates.cc makes the previous point an ordinary snapshot
after every update without a base, also when the source has only deleted its points for space.

--control leaves enough free space in the source's pool.
"""

import contextlib
import errno
import os
import time
from pathlib import Path

import nbd

from harness.cluster import Cluster
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, SetupError, Verdict, enter_cluster, run_scenario
from harness.sites import connect_sites, get_replication, parse_time, wait_for_update

MIB = 1 << 20
REQUEST_SIZE = 256 << 10
VOLUME_SIZE = 32 * MIB
BURST_SIZE = 6 * MIB
SOURCE_FREE_BYTES = 3 * MIB
NEIGHBOUR_SIZE = 64 * MIB
BURST_COUNT = 10


def write_random_data(client: nbd.NBD, offset: int, length: int) -> None:
    for request_offset in range(offset, offset + length, REQUEST_SIZE):
        client.pwrite(os.urandom(REQUEST_SIZE), request_offset)


def wait_for_recovery_point(destination: Cluster, timeout_seconds: float) -> bool:
    """Return whether a recovery point later than this call arrives within timeout_seconds."""
    start_time = time.time()
    while time.time() < start_time + timeout_seconds:
        if parse_time(get_replication(destination, "records")["recovery_point"]) > start_time:
            return True
        time.sleep(0.2)
    return False


def run_case(stack: contextlib.ExitStack, directory: Path) -> Verdict:
    (directory / "east").mkdir()
    (directory / "west").mkdir()
    east = enter_cluster(stack, directory / "east", pool_size="128M", journal_size="32M")
    west = enter_cluster(stack, directory / "west", "--base-port", 7700, pool_size="256M",
                         journal_size="32M")
    east.compression = west.compression = None  # The product's default.
    connect_sites(east, "east", west, "west")
    east.run("volume", "create", "data", "--size", VOLUME_SIZE, "--controller", "pair0-a")
    east.run("volume", "create", "dumps", "--size", "1G", "--beside", "data")
    gateway = stack.enter_context(Gateway(east, ["data", "dumps"]))
    data_client = gateway.connect("data")
    write_random_data(data_client, 0, VOLUME_SIZE)
    east.run("replication", "create", "records", "--volume", "data", "--to", "west",
             "--every", "2s")
    wait_for_update(west, "records")
    if not IS_CONTROL:
        write_random_data(gateway.connect("dumps"), 0, 128 * MIB - VOLUME_SIZE - SOURCE_FREE_BYTES)

    for burst_index in range(BURST_COUNT):
        try:
            write_random_data(data_client, burst_index % 5 * BURST_SIZE, BURST_SIZE)
        except nbd.Error as error:
            raise SetupError(f"an overwrite failed at the source: {error}") from error
        if not wait_for_recovery_point(west, timeout_seconds=12):
            break

    east.run("volume", "delete", "dumps", "--force", "--purge")
    has_resumed = wait_for_recovery_point(west, timeout_seconds=15)
    for arguments in (("snapshot", "list"), ("replication", "list"),
                      ("events", "--type", "replication", "--type", "space", "--limit", 6)):
        print(west.run(*arguments).stdout)
    snapshot_count = len(west.run_json("snapshot", "list")["snapshots"])

    west.run("volume", "create", "neighbour", "--size", NEIGHBOUR_SIZE, "--beside", "data")
    west_gateway = stack.enter_context(Gateway(west, ["neighbour"]))
    try:
        write_random_data(west_gateway.connect("neighbour"), 0, NEIGHBOUR_SIZE)
    except nbd.Error as error:
        if error.errnum != errno.ENOSPC:
            raise
        return True, (f"a host of the destination got ENOSPC: {snapshot_count} copies of a 32 MiB "
                      f"replica fill its 256 MiB pool; replication resumed: {has_resumed}")
    return False, f"the destination accepted the writes, and has {snapshot_count} snapshots"


if __name__ == "__main__":
    run_scenario(run_case)
