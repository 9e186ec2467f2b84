# Known issue: shows in every run.
"""A finished move of an unrelated volume prevents a new replica of its name.

Promise: a replica needs only its names and UUIDs to be free (docs/replication.md).
Trigger: the credential is for pair0. The destination has moved a volume `data` of its own to
pair1, and has purged it. Replicate a new volume `data`. --control leaves out the move.
Effect: `replication create` fails with "has moved a volume of the replica", although no replica
has ever existed.
Cause: add_replica_placement() reports each stored export by the volumes' names, and not by UUID.
"""

import contextlib
import time
from pathlib import Path

from harness.reproducer import IS_CONTROL, Verdict, run_scenario
from harness.script_sites import start_site, try_command


def run_case(stack: contextlib.ExitStack, directory: Path) -> Verdict:
    east = start_site(stack, directory, "east")
    west = start_site(stack, directory, "west", pair_count=2)
    path = directory / "west.json"
    west.run("remote", "export", "east", "--output", path, "--pair", "pair0")
    east.run("remote", "add", "west", "--file", path)
    west.create_volume("data", "4M")
    if not IS_CONTROL:
        west.run("volume", "move", "data", "--to", "pair1")
    west.run("volume", "delete", "data", "--purge")
    time.sleep(20)
    try_command(west, "move", "list")
    is_created = try_command(east, "replication", "create", "records", "--volume",
                             east.create_volume("data", "4M"), "--to", "west", "--every", "1s")
    return not is_created, f"the replication was {'created' if is_created else 'refused'}"


if __name__ == "__main__":
    run_scenario(run_case)
