"""The fence of a replaced boot covers a partner path that has not logged out.

An iSCSI host with two storage networks writes and is cut off. It reconnects only to the partner. A
replacement with only the first network writes N. If the original's path passes for the
replacement's, its write of O succeeds after a takeover.
--control leaves the takeover and the original's write out.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import sys

from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost, read_first_byte


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, settings={"giveback.automatic": "false"})
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    host = ScriptedHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    original = host.connect_two_networks(10, 10)
    host.wait_for_partner_path()
    assert original[0].write_sector("1") == "ok"
    for path in original:
        path.drop_connections()
    replacement_path, original_path = host.connect_two_networks(20, 10)
    host.wait_for_partner_path()
    assert replacement_path.write_sector("N") == "ok"
    result = "nothing"
    if not IS_CONTROL:
        cluster.run("takeover", "pair0-a")
        result = original_path.write_sector("O")
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", f"the replaced machine's write got {result!r}; the sector holds {value!r}"


run_scenario(run_case)
