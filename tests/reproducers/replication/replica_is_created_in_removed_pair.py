# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""A new replica is placed in a pair that the destination has drained and removed.

Promise: MOV9 (`pair drain` stops placement), REP1 and REP8 (the reported recovery point can be
promoted).

Trigger: the destination runs `pair drain` and `pair remove`, and the pair's machines still run. The
source then creates a replication. docs/replication.md asks for a new credential only after adding a
pair. With --first-copy, the replication is created before, and its first copy is unfinished when
the pair is drained and removed.

Effect: the drained pair has the most free space, so it gets the replica. The source reports
`sending` and a current recovery point. The destination lists no replication, `replication promote`
says that it does not exist, and the only replica is lost when the pair is decommissioned.

Cause: the source chooses among all pools of its credential by free space
(src/replication/remote_cluster.cc), and a pool does not know that its pair is draining or
removed. `pair remove` ignores staging volumes.

--control leaves out `pair drain` and `pair remove`.
"""

import os
import sys
import time

from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import start_site, write_volume
from harness.sites import connect_sites, get_replication
from harness.units import MIB
from harness.waiting import poll_until

IS_DURING_FIRST_COPY = "--first-copy" in sys.argv


def remove_pair(cluster):
    """Return false if that was refused."""
    return IS_CONTROL or all(cluster.run("pair", command, "pair1", expected_status=None).returncode
                             == 0 for command in ("drain", "remove"))


def run_case(stack, directory):
    east = start_site(stack, directory, "east")
    west = start_site(stack, directory, "west", pair_count=2)
    connect_sites(east, "east", west, "west")
    for controller in ("pair0-a", "pair0-b"):
        name = west.create_volume(f"on-{controller}", "4M", controller)
        write_volume(west, name, os.urandom(4 * MIB))
    write_volume(east, east.create_volume("data", "8M"), os.urandom(8 * MIB))
    time.sleep(2)  # The pools report their free space as of the last checkpoint.

    if not IS_DURING_FIRST_COPY and not remove_pair(west):
        return False, "the removal was refused"
    creation = east.run("replication", "create", "records", "--volume", "data", "--to", "west",
                        "--every", "1s", "--max-bandwidth", "1M", expected_status=None)
    if creation.returncode != 0 or (IS_DURING_FIRST_COPY and not remove_pair(west)):
        return False, "the replication or the removal was refused"
    is_reported = poll_until(lambda: get_replication(east, "records")["state"] == "sending", 30)
    time.sleep(3)
    print(f"east:\n{east.run('replication', 'list').stdout}")
    print(f"west:\n{west.run('replication', 'list').stdout}{west.run('pair', 'list').stdout}")
    east.stop()
    promotion = west.run("replication", "promote", "records", expected_status=None)
    return bool(is_reported) and promotion.returncode != 0, (
        f"promote exited with {promotion.returncode}: {promotion.stdout}{promotion.stderr}".strip())


run_scenario(run_case)
