"""The fence of a replaced boot survives a takeover.

A host reaches each controller from another address, as with two storage networks. It is cut off,
and a replacement machine with its IQN takes the volume after 10 s, writes N and shuts down. The
original returns, and is refused as fenced. After a planned takeover its write O succeeds.
--control gives each machine one address for both controllers.
--nvme uses NVMe/TCP, with a different Host Identifier for each machine.
"""

import sys
import time

from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost, read_first_byte


def connect_machine(host, number):
    return [host.connect_path(index, f"127.0.{1 if IS_CONTROL else 1 + index}.{number}",
                              f"machine{number}".encode()) for index in range(2)]


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, settings={"giveback.automatic": "false"})
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    host = ScriptedHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    original = connect_machine(host, 10)
    assert original[0].write_sector("1") == "ok"
    time.sleep(1)
    for path in original:
        path.drop_connections()
    time.sleep(11)

    replacement = connect_machine(host, 20)
    assert replacement[0].write_sector("N") == "ok"
    time.sleep(1)
    for path in replacement:
        path.disconnect()
    print("fences:", cluster.run_json("volume", "show", "records").get("fences"))

    original = connect_machine(host, 10)
    before = original[0].write_sector("O")
    assert before != "ok"
    cluster.run("takeover", "pair0-a")
    after = original[1].write_sector("O")
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", (f"the fenced machine's write got {before!r} before the takeover and "
                          f"{after!r} after it; the sector holds {value!r}")


run_scenario(run_case)
