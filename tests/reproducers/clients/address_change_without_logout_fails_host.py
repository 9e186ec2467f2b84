# Known issue: shows in every run.
"""The holder of a claim sees a takeover as a pause, never as an error.

An iSCSI host with two storage networks writes, crashes and returns with a new address on the first
network only. It takes the claim and writes. The fence of its former boot covers its unchanged
address on the second network, so after a takeover its writes fail with RESERVATION CONFLICT.
--control logs out instead of the crash.
--restart logs out, and restarts the partner before the next login.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import sys

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost

HAS_RESTART = "--restart" in sys.argv and not IS_CONTROL


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory,
                            settings={**STALL_TOLERANT_SETTINGS, "giveback.automatic": "false",
                                      "detection.host_timeout": '"2s"'})
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    host = ScriptedHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    paths = host.connect_two_networks(10, 10)
    host.wait_for_partner_path()
    assert paths[0].write_sector("1") == "ok"
    for path in paths:
        path.disconnect() if IS_CONTROL or HAS_RESTART else path.drop_connections()
    if HAS_RESTART:
        cluster.run_dev("kill", "pair0-b")
        cluster.run_dev("start", "pair0-b")
        cluster.wait_for_pools(takeover_possible=True)
    paths = host.connect_two_networks(20, 10)
    host.wait_for_partner_path()
    assert paths[0].write_sector("2") == "ok"
    cluster.run("takeover", "pair0-a")
    result = paths[1].write_sector("3")
    return result != "ok", f"the holder's write after the takeover got {result!r}"


run_scenario(run_case)
