"""A move waits if an NVMe or iSCSI host has the volume and has not disconnected.

The host disconnects only its path to the owner, as the documented credential rotation does. Its
path to the partner then loses its connection for a moment. `volume move` succeeds, and the host's
I/O fails once it has reconnected.
--control loses both connections without a disconnect.
--nvme uses NVMe/TCP instead of iSCSI.
"""

import sys
import time

from harness.moves import list_moves
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost
from harness.waiting import wait_until


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    host = ScriptedHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    owner_path, partner_path = host.connect_path(0), host.connect_path(1)
    assert owner_path.write_sector("1") == "ok"
    time.sleep(1)
    owner_path.drop_connections() if IS_CONTROL else owner_path.disconnect()
    time.sleep(1)
    partner_path.drop_connections()
    time.sleep(1)
    cluster.run("volume", "move", "records", "--to", "pair0-b", "--no-wait")
    wait_until(lambda: all(move["awaited_hosts"] for move in list_moves(cluster)),
               "the move waits or ends")
    if list_moves(cluster):
        return False, "the move waits for the host"
    result = host.connect_path(0).write_sector("2")
    return True, f"the volume moved, and the host's next write got {result!r}"


run_scenario(run_case)
