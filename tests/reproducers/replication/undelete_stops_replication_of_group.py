"""An undeletion stops the replication of all volumes of its group.

Trigger: a group is replicated. Delete one member, which needs `replication remove` first, wait for
one update, and undelete it. --control leaves out the undeletion.
Effect: the undeletion succeeds without a warning, and no volume of the group gets another recovery
point until an operator deletes a volume at the destination.
Cause: ProtectionTable::undelete_volume() adds the volume to its group's replication. The removal
has left an ordinary volume with that name and UUID at the destination, which refuses each update.
"""

import contextlib
import time
from pathlib import Path

from harness.reproducer import IS_CONTROL, Verdict, run_scenario
from harness.script_sites import start_sites, try_command
from harness.sites import get_replication, parse_time, wait_for_update
from harness.waiting import poll_until


def run_case(stack: contextlib.ExitStack, directory: Path) -> Verdict:
    east, west = start_sites(stack, directory)
    for name in ("data", "log"):
        east.create_volume(name, "4M")
    east.run("group", "create", "db", "--volume", "data", "--volume", "log")
    east.run("replication", "create", "records", "--group", "db", "--to", "west", "--every", "1s")
    wait_for_update(west, "records")
    east.run("replication", "remove", "records", "--volume", "log")
    east.run("volume", "delete", "log")
    wait_for_update(west, "records")
    if not IS_CONTROL:
        assert try_command(east, "volume", "undelete", "log")
    min_point_time = time.time() + 2
    has_point = poll_until(
        lambda: parse_time(get_replication(west, "records")["recovery_point"]) > min_point_time,
        60)
    return not has_point, f"the replication is {get_replication(east, 'records')['state']}"


if __name__ == "__main__":
    run_scenario(run_case)
