"""A volume without a group cannot move, because a deleted volume of its name was in one.

Promise: `volume move` moves a volume with its snapshots, and is refused only if it would separate
a group, a schedule, a replication or common snapshots.
Trigger: delete a member of a group, create an unrelated volume of that name, snapshot it, and
move it. --control leaves out the snapshot.
Effect: the move is cancelled, and asks for --with-group, which moves the unrelated group too.
Cause: extend_to_deleted_volumes() relates the deleted volume to each snapshot of its former name,
also to those of a volume in service, and adds it without the other members of its group.
"""

import contextlib
from pathlib import Path

from harness.reproducer import IS_CONTROL, Verdict, run_scenario
from harness.script_sites import start_site, try_command


def run_case(stack: contextlib.ExitStack, directory: Path) -> Verdict:
    site = start_site(stack, directory)
    for name in ("data", "scratch"):
        site.create_volume(name, "4M")
    site.run("group", "create", "db", "--volume", "data", "--volume", "scratch")
    site.run("volume", "delete", "scratch")
    site.create_volume("scratch", "4M")
    if not IS_CONTROL:
        site.run("snapshot", "create", "first", "--volume", "scratch")
    has_moved = try_command(site, "volume", "move", "scratch", "--to", "pair0-b")
    return not has_moved, f"the move has {'succeeded' if has_moved else 'failed'}"


if __name__ == "__main__":
    run_scenario(run_case)
