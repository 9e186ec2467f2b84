"""A replacement that takes a volume fences the old boot, on either controller.

An iSCSI host with two storage networks writes, changes its address on the second one, and is cut
off. After a takeover, a replacement with its IQN and other addresses writes N and logs out. The
partner has seen the original with two addresses, so the replacement passes for its other path and
nothing is fenced. The original returns, and its write of O succeeds.
--control leaves the change of the address out.
--early lets the replacement's login to the partner, before the takeover, be the second address.
--giveback gives the pool back before the original returns.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import sys
import time

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import PATH_CONFIRMATION_SECONDS, ScriptedHost, read_first_byte

IS_EARLY = "--early" in sys.argv


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory,
                            settings={**STALL_TOLERANT_SETTINGS, "giveback.automatic": "false",
                                      "detection.host_timeout": '"2s"'})
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    host = ScriptedHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    original = host.connect_two_networks(10, 10)
    host.wait_for_partner_path()
    assert original[0].write_sector("1") == "ok"
    if not IS_CONTROL:
        original[1].disconnect()
        original[1] = host.connect_path(1, "127.0.2.20" if IS_EARLY else "127.0.2.11")
        host.wait_for_partner_path()
    for path in original:
        path.drop_connections()
    cluster.run("takeover", "pair0-a", "--ignore-host-paths")

    replacement = host.connect_two_networks(20, 20)
    time.sleep(PATH_CONFIRMATION_SECONDS)
    assert replacement[1].write_sector("N") == "ok"
    for path in replacement:
        path.disconnect()
    owner_index = 1
    if "--giveback" in sys.argv:
        cluster.wait_for_pools(takeover_possible=True)
        cluster.run("giveback", "pair0-a", "--ignore-host-paths")
        owner_index = 0

    original = host.connect_two_networks(10, 10 if IS_CONTROL or IS_EARLY else 11)
    result = original[owner_index].write_sector("O")
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", f"the replaced machine's write got {result!r}; the sector holds {value!r}"


run_scenario(run_case)
