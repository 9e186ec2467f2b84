# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""A replica keeps the `shared` flag of its first copy.

Promise: REP1 (docs/replication.md: "Its volumes have the source's names, UUIDs, sizes and `shared`
flags") and WRI1 (one writer).

Trigger: `volume unshare` on a replicated volume, later updates, and `replication promote`. With
--share, the command is `volume share`.

Effect: the promoted volume is still shared, so the one-writer rule of the source no longer applies
to it. With --share it is still unshared.

Cause: ReplicationTable::publish_image() sets the flag only when it creates the volume
(src/pool/replicas/replica_updates.cc), although each update carries it.

--control changes the flag before the replication is created.
"""

import sys

from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import start_sites
from harness.sites import wait_for_update

IS_SHARED = "--share" in sys.argv


def run_case(stack, directory):
    east, west = start_sites(stack, directory)
    east.create_volume("data", "8M", options=[] if IS_SHARED else ["--shared"])
    change = ("volume", "share" if IS_SHARED else "unshare", "data")
    if IS_CONTROL:
        east.run(*change)
    east.run("replication", "create", "records", "--volume", "data", "--to", "west",
             "--every", "1s")
    wait_for_update(west, "records")
    if not IS_CONTROL and east.run(*change, expected_status=None).returncode != 0:
        return False, "the change was refused"
    for _ in range(2):
        wait_for_update(west, "records")
    west.run("replication", "promote", "records")
    flags = [cluster.run_json("volume", "show", "data")["shared"] for cluster in (east, west)]
    return flags[0] != flags[1], f"shared is {flags[0]} at the source, {flags[1]} after promote"


run_scenario(run_case)
