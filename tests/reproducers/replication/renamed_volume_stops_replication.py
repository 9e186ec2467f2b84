# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""Renaming a replicated volume in the documented way stops the updates of all its volumes.

Promise: REP2 (updates resume by themselves) and APP6.

Trigger: `replication remove`, `volume rename` and `replication add` of one volume, before the next
update.

Effect: no volume gets an update any more. The reason says to delete the other volume at the
destination, which refuses that, because it is still in the replica.

Cause: check_updated_volume() refuses the UUID of a member that the same update would remove
(src/pool/replicas/replica_updates.cc).

--control leaves out the rename.
"""

import time

from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import start_sites
from harness.sites import get_replication, parse_time, wait_for_state
from harness.waiting import poll_until


def run_case(stack, directory):
    east, west = start_sites(stack, directory)
    for name in ("data", "log"):
        east.create_volume(name, "4M")
    east.run("replication", "create", "records", "--volume", "data", "--volume", "log",
             "--to", "west", "--every", "8s")
    wait_for_state(east, "records", "sending")
    east.run("replication", "remove", "records", "--volume", "log")
    if not IS_CONTROL:
        east.run("volume", "rename", "log", "wal")
    if east.run("replication", "add", "records", "--volume", "log" if IS_CONTROL else "wal",
                expected_status=None).returncode != 0:
        return False, "the renamed volume was refused"
    change_time = time.time()

    def is_current():
        return parse_time(get_replication(west, "records")["recovery_point"]) > change_time

    if poll_until(is_current, 20):
        return False, "the updates continue"
    print(get_replication(east, "records")["reason"])
    deletion = west.run("volume", "delete", "log", expected_status=None)
    return not poll_until(is_current, 10), f"no update; volume delete: {deletion.stderr.strip()}"


run_scenario(run_case)
