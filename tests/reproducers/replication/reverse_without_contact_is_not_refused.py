# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""`replication reverse` takes the volumes out of service although the remote has long been silent.

Promise: REP9 (`reverse` is refused without contact).

Trigger: the destination stops answering while an update is being copied, as when its network or its
power fails. `replication list` shows `interrupted`. The operator runs `replication reverse`.

Effect: instead of "nothing was changed", the volumes become unusable until `replication promote`.

Cause: the check uses report.remote_state (src/manager/routes/replication_routes.cc), which
stays ACCEPTING for as long as the copy waits, because its streams have no timeout
(src/replication/remote_cluster.cc, replication_sender.cc).

--control stops the destination between two updates.
"""

import os
import time

from harness.cluster import CONTROLLERS, WATCHDOGS
from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import start_sites, write_volume
from harness.sites import get_replication, wait_for_state
from harness.units import MIB
from harness.waiting import wait_until


def run_case(stack, directory):
    east, west = start_sites(stack, directory)
    east.create_volume("data", "16M")
    east.run("replication", "create", "records", "--volume", "data", "--to", "west",
             "--every", "1h" if IS_CONTROL else "2s", "--max-bandwidth", "1M")
    wait_for_state(east, "records", "sending")
    write_volume(east, "data", os.urandom(16 * MIB))
    if not IS_CONTROL:
        wait_until(lambda: get_replication(east, "records")["update_bytes"], "an update is copied")
    west.run_dev("pause", *WATCHDOGS, *CONTROLLERS)
    stack.callback(west.run_dev, "resume", *CONTROLLERS, *WATCHDOGS)
    wait_for_state(east, "records", "interrupted")
    time.sleep(20)
    print(east.run("replication", "list").stdout)
    result = east.run("replication", "reverse", "records", expected_status=None)
    role = get_replication(east, "records")["role"]
    return role != "source", f"the role is '{role}' after: {result.stderr.strip()}"


run_scenario(run_case)
