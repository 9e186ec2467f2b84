# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""With a quota below twice the volumes' size, a full source pool stops the replication.

Promise: REP4 (an update that adds no volume and no size always passes) and REP2 (updates resume by
themselves).

Trigger: the destination's quota is 1.5 times the replicated size. The source's pool becomes full,
and deletes its recovery points (REP6).

Effect: every later update is refused for the quota, although no volume has grown. The message says
to delete what was sent earlier, but that is only the replica and its point, and neither can be
deleted.

Cause: ReplicationTable::check_quota() counts a volume without a base at its full size
(src/pool/replicas/replica_updates.cc).

--control leaves the source's points in place.
"""

import os
import time

from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import start_sites, write_volume
from harness.sites import get_replication, parse_time, wait_for_update
from harness.units import MIB
from harness.waiting import poll_until

VOLUME_SIZE = 24 * MIB


def run_case(stack, directory):
    east, west = start_sites(stack, directory, pool_size="64M")
    west.run("remote", "export", "east", "--output", directory / "quota.json", "--quota", "36M")
    write_volume(east, east.create_volume("data", VOLUME_SIZE), os.urandom(VOLUME_SIZE))
    east.run("replication", "create", "records", "--volume", "data", "--to", "west",
             "--every", "10s")
    wait_for_update(west, "records")
    if not IS_CONTROL:
        write_volume(east, east.create_volume("other", VOLUME_SIZE), os.urandom(VOLUME_SIZE))
    write_volume(east, "data", os.urandom(VOLUME_SIZE))
    write_time = time.time()
    is_current = poll_until(
        lambda: parse_time(get_replication(west, "records")["recovery_point"]) > write_time, 40)
    return not is_current, f"the source's reason is: {get_replication(east, 'records')['reason']}"


run_scenario(run_case)
