# Extended: it fills a pool, and waits in real time.
"""A source from before a failover overwrites the replica once it has no recovery points.

Promise: a site that starts again after a failover and a failback "sends nothing"
(docs/replication.md), and `promote` keeps every write before the printed point.
Trigger: east is lost, west is promoted, and a new east takes over. The old east starts again, and
is refused. Its pool fills, so it deletes its points, and its volume is moved to the other pool.
--control leaves out the move.
Effect: the old source overwrites the replica. After the loss of the new east, `promote` prints a
current point, and the volume lacks every write since the first failover.
Cause: ReplicationSender::check_generation() takes a source of generation 0 without points and
released IDs for a new replication, and ExportTable::describe_item() omits the released IDs.
"""

import contextlib
import os
import time
from pathlib import Path

from harness.reproducer import IS_CONTROL, SetupError, Verdict, enter_cluster, run_scenario
from harness.script_sites import (list_snapshots, read_volume, start_replication, start_sites,
                                  try_command, write_volume)
from harness.sites import connect_sites, get_replication, wait_for_state, wait_for_update
from harness.units import MIB
from harness.waiting import wait_until

VOLUME_SIZE = 24 * MIB


def run_case(stack: contextlib.ExitStack, directory: Path) -> Verdict:
    old_east, west = start_sites(stack, directory)
    write_volume(old_east, old_east.create_volume("data", VOLUME_SIZE), os.urandom(16 * MIB))
    start_replication(old_east, west, "data")
    old_east.stop()
    west.run("replication", "promote", "records")
    write_volume(west, "data", b"2" * MIB)

    (directory / "new-east").mkdir()
    new_east = enter_cluster(stack, directory / "new-east", "--base-port", 9600)
    connect_sites(new_east, "east", west, "west")
    connect_sites(west, "west", new_east, "east")
    wait_until(lambda: get_replication(new_east, "records").get("recovery_point"), "the full copy")
    west.run("replication", "reverse", "records")
    new_east.run("replication", "promote", "records")
    wait_for_update(west, "records")

    old_east.run_dev("up")
    wait_for_state(old_east, "records", "two_sources")
    write_volume(old_east, old_east.create_volume("other", 40 * MIB), os.urandom(40 * MIB))
    write_volume(old_east, "data", os.urandom(16 * MIB))
    if list_snapshots(old_east, "data"):
        raise SetupError("the full pool has kept its recovery points")
    new_east.stop()
    if not IS_CONTROL:
        old_east.run("volume", "move", "data", "--to", "pair0-b")
    time.sleep(10)
    try_command(old_east, "replication", "list")
    assert try_command(west, "replication", "promote", "records")
    contents = read_volume(west, "data", MIB)
    return contents != b"2" * MIB, f"the promoted volume holds {contents[:4]!r}, expected b'2222'"


if __name__ == "__main__":
    run_scenario(run_case)
