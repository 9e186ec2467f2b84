"""The holder of a claim sees a giveback as a pause, never as an error.

An iSCSI host with two storage networks writes and logs out. After a takeover it returns with a new
address on the second network only, and writes. If the fence of its former boot covers its unchanged
address on the first network, its writes fail with RESERVATION CONFLICT after the giveback.
--control changes neither address.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import sys

from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, settings={"giveback.automatic": "false"})
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    host = ScriptedHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    paths = host.connect_two_networks(10, 10)
    host.wait_for_partner_path()
    assert paths[0].write_sector("1") == "ok"
    for path in paths:
        path.disconnect()
    cluster.run("takeover", "pair0-a", "--ignore-host-paths")
    paths = host.connect_two_networks(10, 10 if IS_CONTROL else 20)
    host.wait_for_partner_path()
    assert paths[1].write_sector("2") == "ok"
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("giveback", "pair0-a")
    result = paths[0].write_sector("3")
    return result != "ok", f"the holder's write after the giveback got {result!r}"


run_scenario(run_case)
