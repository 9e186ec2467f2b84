# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""After a cancelled reversal, `reverse` at the promoted site needs no `--undo-promotion`.

Promise: REP10 (reversing a promoted site towards its old source needs `--undo-promotion`).

Trigger: the source starts a planned switch with `reverse`, and cancels it with `promote`, as
docs/replication.md describes. Before its next update, the destination is promoted, and its hosts
write. `replication reverse` then runs at the promoted site, by mistake.

Effect: it is accepted, and returns the volumes in service to the last common point. The writes
since the promotion remain only in the diverged snapshots. With --twice, for two cancellations,
`replication list` even tells the operator to do that.

Cause: a cancellation adds 1 to the generation, as a promotion does
(src/pool/replicas/replication_table.cc), and the sites are ordered by that alone
(src/replication/replication_sender.cc).

--control leaves out the cancelled reversal.
"""

import os
import sys

from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import start_sites, write_volume
from harness.sites import get_replication, wait_for_state
from harness.units import MIB
from harness.waiting import wait_until


def run_case(stack, directory):
    east, west = start_sites(stack, directory)
    east.create_volume("data", "16M")
    east.run("replication", "create", "records", "--volume", "data", "--to", "west",
             "--every", "1h", "--max-bandwidth", "1M")
    wait_until(lambda: get_replication(west, "records").get("recovery_point"), "the first copy")
    write_volume(east, "data", os.urandom(16 * MIB))
    for _ in range(0 if IS_CONTROL else 2 if "--twice" in sys.argv else 1):
        east.run("replication", "reverse", "records", "--no-wait")
        east.run("replication", "promote", "records")
        wait_for_state(east, "records", "sending")

    west.run("replication", "promote", "records")
    write_volume(west, "data", b"2" * MIB)
    print(f"west: {wait_for_state(west, 'records', 'two_sources')['reason']}")
    result = west.run("replication", "reverse", "records", expected_status=None)
    return result.returncode == 0, (
        f"reverse at the promoted site exited with {result.returncode}: "
        f"{' '.join((result.stdout + result.stderr).split())}")


run_scenario(run_case)
