"""The holder of a claim sees a takeover as a pause, never as an error.

An iSCSI host with two storage networks writes, logs out and returns with a new address on the first
network only. It takes the claim and writes. The fence of its former boot covers its unchanged
address on the second network, so after a takeover its writes fail with RESERVATION CONFLICT.
--control changes both addresses.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import sys

from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost


def connect_machine(host, *numbers):
    paths = host.connect_two_networks(*numbers)
    host.wait_for_partner_path()
    return paths


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, settings={"giveback.automatic": "false"})
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    host = ScriptedHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    paths = connect_machine(host, 10, 10)
    assert paths[0].write_sector("1") == "ok"
    for path in paths:
        path.disconnect()
    paths = connect_machine(host, 20, 20 if IS_CONTROL else 10)
    assert paths[0].write_sector("2") == "ok"
    cluster.run("takeover", "pair0-a")
    result = paths[1].write_sector("3")
    return result != "ok", f"the holder's write after the takeover got {result!r}"


run_scenario(run_case)
