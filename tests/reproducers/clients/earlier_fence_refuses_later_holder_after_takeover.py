# Known issue: shows in every run.
# Extended: it takes about a minute.
"""A takeover must not refuse the host that holds the volume.

Under b565d36, an iSCSI host with two storage networks is replaced, which fences the original.
After the upgrade the volume moves to pair1-a.
A third machine with new addresses then takes the volume by writing through pair1-a, which is killed
before that machine has logged in to pair1-b. Its write through pair1-b gets Reservation Conflict.
At feature level 5, the fence already refuses its write through pair1-a.
--control leaves out the original, so b565d36 sets no fence.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import time

from harness.earlier_fences import upgrade_after_boots, write_and_log_out
from harness.reproducer import IS_CONTROL, run_scenario
from harness.volume_writers import PATH_CONFIRMATION_SECONDS
from harness.waiting import wait_until


def has_two_live_paths(cluster, pool):
    return any([path["state"] for path in host["paths"]] == ["live", "live"]
               for host in cluster.run_json("host", "paths")["hosts"] if host["pool"] == pool)


def run_case(stack, directory):
    cluster, host = upgrade_after_boots(stack, directory, (20,) if IS_CONTROL else (10, 20),
                                        pair_count=2)
    write_and_log_out(host, 20, "N")
    owner = "pair1-a"
    # The move is refused until the pool has seen that the host is disconnected.
    wait_until(lambda: cluster.run("volume", "move", "records", "--to", owner,
                                   expected_status=None).returncode == 0, "the volume moves", 90)
    host.locate_volume()
    # With both paths recorded, the second machine's own fence covers only its addresses.
    paths = host.connect_two_networks(20, 20)
    assert paths[0].write_sector("N") == "ok"
    wait_until(lambda: has_two_live_paths(cluster, f"{owner}-pool0"), "both paths are live")
    time.sleep(PATH_CONFIRMATION_SECONDS)
    for path in paths:
        path.disconnect()

    path = host.connect_path(0, "127.0.1.30")
    if (result := path.write_sector("R")) != "ok":
        [fence] = cluster.run_json("volume", "show", "records")["fences"]
        cluster.run("volume", "unfence", "records", fence)
        assert path.write_sector("R") == "ok", "the fence was not the cause"
        return True, f"the third machine's first write got {result!r} until the fence was lifted"
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run_dev("kill", owner)
    result = host.connect_path(1, "127.0.2.30").write_sector("S")
    return result != "ok", f"the holder's write after the takeover got {result!r}"


run_scenario(run_case)
