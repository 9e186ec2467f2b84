"""A replacement that takes a volume fences the old boot, on either controller.

An iSCSI host with two storage networks has paths to both controllers, writes and is cut off. After
a takeover, a replacement with its IQN and other addresses writes N and logs out. Both controllers
have seen the original, but the replacement passes for its other path, so nothing is fenced. The
original returns, and its write of O succeeds.
--control leaves the takeover out.
--move moves the volume to the pair's other pool instead of the takeover.
--giveback gives the pool back before the original returns.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import sys
import time

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import PATH_CONFIRMATION_SECONDS, ScriptedHost, read_first_byte
from harness.waiting import wait_until

HAS_MOVE = "--move" in sys.argv


def connect_machine(host, number):
    paths = host.connect_two_networks(number, number)
    time.sleep(PATH_CONFIRMATION_SECONDS)
    return paths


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
    for path in original:
        path.disconnect() if HAS_MOVE else path.drop_connections()
    owner_index = 0 if IS_CONTROL else 1
    if HAS_MOVE and not IS_CONTROL:
        wait_until(lambda: cluster.run("volume", "move", "records", "--to", "pair0-b",
                                       expected_status=None).returncode == 0, "the volume moves")
        host.locate_volume()
    elif not IS_CONTROL:
        cluster.run("takeover", "pair0-a", "--ignore-host-paths")

    replacement = connect_machine(host, 20)
    assert replacement[owner_index].write_sector("N") == "ok"
    for path in replacement:
        path.disconnect()
    fences = cluster.run_json("volume", "show", "records").get("fences")
    if "--giveback" in sys.argv:
        cluster.wait_for_pools(takeover_possible=True)
        cluster.run("giveback", "pair0-a", "--ignore-host-paths")
        owner_index = 0

    result = connect_machine(host, 10)[owner_index].write_sector("O")
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", (f"the fences were {fences}; the replaced machine's write got {result!r}, "
                          f"and the sector holds {value!r}")


run_scenario(run_case)
