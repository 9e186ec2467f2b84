# Known issue: shows in every run.
"""A credential for some pairs creates a second volume with one UUID.

Promise: no other volume of the destination may have a replica's UUID, and `replication create` is
then refused (docs/replication.md).
Trigger: `remote export --pair pair0`. Rename a former replica, move it to pair1, and replicate
again. --control exports for all pairs.
Effect: the destination has two volumes with one UUID. `volume map` refuses both for one host.
Cause: check_remote_uuids() and the sender ask only the pools of the credential.
"""

import contextlib
from pathlib import Path

from harness.reproducer import IS_CONTROL, Verdict, run_scenario
from harness.script_sites import (delete_replication, list_volumes, start_replication, start_site,
                                  try_command)
from harness.sites import wait_for_update


def run_case(stack: contextlib.ExitStack, directory: Path) -> Verdict:
    east = start_site(stack, directory, "east")
    west = start_site(stack, directory, "west", pair_count=2)
    path = directory / "west.json"
    west.run("remote", "export", "east", "--output", path,
             *([] if IS_CONTROL else ["--pair", "pair0"]))
    east.run("remote", "add", "west", "--file", path)
    start_replication(east, west, east.create_volume("data", "4M"))
    delete_replication(east, west)
    west.run("volume", "rename", "data", "drill")
    if west.run_json("volume", "show", "drill")["pool"].startswith("pair0"):
        west.run("volume", "move", "drill", "--to", "pair1")
    if try_command(east, *"replication create records --volume data --to west --every 1s".split()):
        wait_for_update(west, "records")
    uuids = [volume["uuid"] for volume in list_volumes(west)]
    return len(set(uuids)) < len(uuids), f"the destination has the UUIDs {uuids}"


if __name__ == "__main__":
    run_scenario(run_case)
