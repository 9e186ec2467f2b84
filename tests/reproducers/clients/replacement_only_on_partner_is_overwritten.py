"""A replacement that takes a volume fences the old boot, also if it uses only one controller.

An iSCSI host with two storage networks writes. While it has a session on the owner, its replacement
logs in only to the partner. The original is cut off. After a takeover, the replacement writes N and
logs out. After the giveback, the original's write of O from its first address succeeds.
--control also logs the replacement in to the other controller.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import sys
import time

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import PATH_CONFIRMATION_SECONDS, ScriptedHost, read_first_byte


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
    original[1].drop_connections()
    replacement = [host.connect_path(1, "127.0.2.20")]
    host.wait_for_partner_path()
    original[0].drop_connections()
    cluster.run("takeover", "pair0-a", "--ignore-host-paths")
    if IS_CONTROL:
        replacement.append(host.connect_path(0, "127.0.1.20"))
        time.sleep(PATH_CONFIRMATION_SECONDS)
    assert replacement[0].write_sector("N") == "ok"
    for path in replacement:
        path.disconnect()
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("giveback", "pair0-a", "--ignore-host-paths")
    result = host.connect_path(0, "127.0.1.10").write_sector("O")
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", f"the replaced machine's write got {result!r}; the sector holds {value!r}"


run_scenario(run_case)
