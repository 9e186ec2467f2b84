# Extended: it waits for updates in real time.
"""A replica loses the destination's schedule and mappings when another member takes its name.

Promise: a volume that is removed and added under the same name before the next update "takes over
the destination's group, schedules, labels, limits and mappings" (docs/replication.md).
Trigger: `data` and its successor `new` are replicated. Within one interval, remove both, delete
`data`, rename `new` to `data`, and add it. --control replicates `new` only from that addition on.
Effect: the replication is healthy, but the locked schedule and the mapping of `data` have vanished
at the destination without a message, so it keeps no further history.
Cause: find_predecessor() prefers the member with the UUID, and publish_images() then deletes the
member with the name, whose attributes nothing takes over.
"""

import contextlib
import time
from pathlib import Path

from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, Verdict, run_scenario
from harness.script_sites import start_replication, start_sites, try_command
from harness.sites import connect_sites
from harness.waiting import poll_until


def run_case(stack: contextlib.ExitStack, directory: Path) -> Verdict:
    east, west = start_sites(stack, directory)
    for name in ("data", "new", "log"):
        east.create_volume(name, "4M")
    replaced_names = ["data"] if IS_CONTROL else ["data", "new"]
    start_replication(east, west, "log", *replaced_names)
    register_host(west, "standby", "data")
    west.run(*"schedule create hourly --volume data --every 1h --keep 48 --lock 2d".split())
    east.run("remote", "remove", "west")  # No update runs between the commands.
    time.sleep(2)
    for name in replaced_names:
        east.run("replication", "remove", "records", "--volume", name)
    east.run("volume", "delete", "data")
    east.run("volume", "rename", "new", "data")
    east.run("replication", "add", "records", "--volume", "data")
    connect_sites(east, "east", west, "west")
    uuid = east.run_json("volume", "show", "data")["uuid"]
    poll_until(lambda: west.run_json("volume", "show", "data")["uuid"] == uuid, 15, 0.2)
    try_command(east, "replication", "list")
    replica = west.run_json("volume", "show", "data")
    return not replica.get("schedules") or not replica["hosts"], (
        f"'data' has the schedules {replica.get('schedules', [])} and the hosts {replica['hosts']}")


if __name__ == "__main__":
    run_scenario(run_case)
