# Extended: it waits for the periods of a schedule, and the simulator has the case.
"""A move merges two schedules of one name, and one's `--keep` prunes the other's snapshots.

Trigger: the only volume of a schedule is deleted. A schedule of that name is created in another
pool. The volume is undeleted, and later moves to that pool.
Effect: the schedules become one. Its `--keep` and `--lock` are those of one member, so the other's
snapshots are deleted, or its new ones are not locked.
--control gives the second schedule another name.
"""

import time

from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import list_snapshots, start_site, try_command
from harness.waiting import wait_until


def run_case(stack, directory):
    cluster = start_site(stack, directory)
    cluster.create_volume("records", "4M", "pair0-a")
    cluster.create_volume("scratch", "4M", "pair0-b")
    cluster.run("schedule", "create", "periodic", "--volume", "records", "--every", "1s",
                "--keep", 48)
    wait_until(lambda: len(list_snapshots(cluster, "records")) >= 6)
    cluster.run("volume", "delete", "records")
    if not (try_command(cluster, "schedule", "create", "other" if IS_CONTROL else "periodic",
                        "--volume", "scratch", "--every", "1s", "--keep", 1)
            and try_command(cluster, "volume", "undelete", "records")):
        return False, "the duplicate name is refused"
    try_command(cluster, "schedule", "list")
    count_before = len(list_snapshots(cluster, "records"))
    if not try_command(cluster, "volume", "move", "records", "--to", "pair0-b"):
        return False, "the move is refused"
    time.sleep(4)
    try_command(cluster, "schedule", "list")
    count_after = len(list_snapshots(cluster, "records"))
    return count_after < count_before, (f"the volume with --keep 48 had {count_before} snapshots "
                                        f"before its move, and has {count_after}")


run_scenario(run_case)
