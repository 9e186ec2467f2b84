"""A move of a group takes a deleted member's snapshots along, so that member cannot be undeleted.

Trigger: a group has a schedule. One member is deleted by mistake. The group then moves with `volume
move --with-group`, which reports that it has moved that member too.
Effect: `volume undelete` is refused, because the snapshots are now in another pool. The message's
remedy of moving them back is refused too, unless the whole database moves back. After that, or with
`--as`, the volume returns without its group and its schedule, so later snapshots of the group
silently lack it.
--control omits the move.
"""

from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import list_snapshots, start_site, try_command
from harness.waiting import wait_until


def run_case(stack, directory):
    cluster = start_site(stack, directory)
    for name in ("data", "log"):
        cluster.create_volume(name, "4M")
    cluster.run("group", "create", "records", "--volume", "data", "--volume", "log")
    cluster.run("schedule", "create", "daily", "--group", "records", "--every", "1d", "--keep", 7)
    wait_until(lambda: list_snapshots(cluster, "log"), "the schedule runs")
    cluster.run("volume", "delete", "log")
    if not IS_CONTROL and not try_command(cluster, "volume", "move", "data", "--to", "pair0-b",
                                          "--with-group"):
        return False, "the move is refused"
    failures = []
    if not try_command(cluster, "volume", "undelete", "log"):
        failures.append("the undeletion is refused")
        try_command(cluster, "volume", "move", "log", "--to", "pair0-a")
        cluster.run("volume", "move", "log", "--to", "pair0-a", "--with-group")
        cluster.run("volume", "undelete", "log")
    for kind in ("group", "schedule"):
        (entry,) = cluster.run_json(kind, "list")[f"{kind}s"]
        if "log" not in entry["volumes"]:
            failures.append(f"the {kind} has only {entry['volumes']}")
    return bool(failures), "; ".join(failures) or "the volume returns with its group and schedule"


run_scenario(run_case)
