# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""A source from before a failover returns after the failback, and overwrites the replica.

Promise: REP8 (after `promote`, the destination refuses the old source's updates, and `promote`
keeps every write acknowledged before the printed point).

Trigger: the source site is lost, and west is promoted. As docs/replication.md describes, a new
cluster gets the credentials "again under the same names", receives a copy, and becomes the source
by `reverse` and `promote`. The lost site's machines then start again.

Effect: the old source's credential is still valid, because a repeated `remote export` writes the
same one. It sends its contents from before the failover as the newest recovery point. The two
sources then send full copies in turns, each of which leaves an ordinary snapshot, and the new one
reports `sending`. After its loss, `promote` prints a current point, and the volume lacks every
write since the first failover. Only some of those snapshots have them.

Cause: a source adopts the replica's higher generation even without a common point
(src/replication/replication_sender.cc), so the generation fences no source.

--control leaves the lost site stopped.
"""

import time

from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.script_sites import read_volume, start_sites, write_volume
from harness.sites import connect_sites, get_replication, parse_time, wait_for_state
from harness.units import MIB
from harness.waiting import poll_until, wait_until


def wait_for_point(cluster, unix_time, timeout):
    def has_point():
        point = get_replication(cluster, "records").get("recovery_point")
        return point is not None and parse_time(point) > unix_time

    return poll_until(has_point, timeout)


def run_case(stack, directory):
    old_east, west = start_sites(stack, directory)
    write_volume(old_east, old_east.create_volume("data", "4M"), b"1" * MIB)
    old_east.run("replication", "create", "records", "--volume", "data", "--to", "west",
                 "--every", "1h")
    wait_for_state(old_east, "records", "sending")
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
    write_time = time.time()

    if not IS_CONTROL:
        old_east.run_dev("up")
    wait_for_point(west, write_time, 15)
    time.sleep(4)
    print(f"the new source:\n{new_east.run('replication', 'list').stdout}")
    new_east.stop()
    time.sleep(5)  # The sources take turns, and each polls the replica every 3 s.
    print(west.run("replication", "promote", "records").stdout)
    print(west.run("snapshot", "list").stdout)
    contents = read_volume(west, "data", MIB)
    return contents != b"2" * MIB, f"the promoted volume holds {contents[:4]}, expected b'2222'"


run_scenario(run_case)
