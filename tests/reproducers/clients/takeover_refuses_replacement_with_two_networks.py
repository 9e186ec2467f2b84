"""The holder of a claim sees a takeover as a pause, never as an error.

An iSCSI host with two storage networks writes, logs out and returns with new addresses, as after a
new DHCP lease or a hardware replacement. It takes the claim and writes. After a planned takeover
its write fails with RESERVATION CONFLICT.
--control keeps the addresses.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import sys
import time

from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost


def connect_machine(host, number):
    return [host.connect_path(index, f"127.0.{1 + index}.{number}") for index in range(2)]


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, settings={"giveback.automatic": "false"})
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    host = ScriptedHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    paths = connect_machine(host, 10)
    assert paths[0].write_sector("1") == "ok"
    time.sleep(1)
    for path in paths:
        path.disconnect()
    time.sleep(11)
    paths = connect_machine(host, 10 if IS_CONTROL else 20)
    assert paths[0].write_sector("2") == "ok"
    time.sleep(1)
    cluster.run("takeover", "pair0-a")
    result = paths[1].write_sector("3")
    return result != "ok", f"the holder's write after the takeover got {result!r}"


run_scenario(run_case)
