# Known issue: shows in every run.
"""After a resize during a move from a pair of 0.2.0, an upgraded destination reports the old size.

Promise: the destination's paths show a resize when that command returns.

Trigger: the manager and pair1 run this release, and pair0 runs 0.2.0, as when a new pair replaces
an old one. A move to pair1 waits for an NVMe host, and the operator grows the volume.

Effect: the destination reports the old size while the next round copies. Linux then shrinks the
device, as in resize_during_move_shrinks_nvme_device.py.

Cause: update_standby_attributes() (src/manager/moves/standby_update.cc) gets its corrections from
the query correct_standby_attributes, which the source does not know.

--control upgrades pair0 too.
"""

import os
import time

from harness.cluster import PAIR_NODES
from harness.gateway import Gateway
from harness.moved_namespace import connect_and_scan, get_subsystem, read_namespace_size
from harness.moves import wait_for_awaited_host
from harness.nvme_initiator import NvmeInitiator, get_namespace_id
from harness.redundancy import wait_for_redundancy
from harness.releases import LATEST_RELEASE, make_release_view
from harness.reproducer import IS_CONTROL, make_cluster, run_scenario, start_with_sync
from harness.units import MIB

OLD_SIZE, NEW_SIZE = 32 * MIB, 64 * MIB


def run_case(stack, directory):
    cluster = stack.enter_context(make_cluster(directory))
    start_with_sync(make_release_view(cluster, LATEST_RELEASE), pair_count=2, pool_size="128M")
    nodes = ["manager", *(node.replace("pair0", "pair1") for node in PAIR_NODES)]
    for node in nodes + (list(PAIR_NODES) if IS_CONTROL else []):
        cluster.stop_node(node)
        cluster.run_dev("start", node)
        wait_for_redundancy(cluster)
    host = NvmeInitiator(cluster, "db1", cluster.create_volume("data", OLD_SIZE))
    source, destination = (get_subsystem(cluster, f"pair{index}-a-pool0") for index in (0, 1))
    namespace_id = get_namespace_id(cluster, "data")
    for address in source["addresses"]:
        stack.callback(connect_and_scan(address, source["nqn"], host.nqn).drop_connections)
    handle = stack.enter_context(Gateway(cluster, ["data"])).connect("data")
    handle.pwrite(bytes(512), 0)
    cluster.run("volume", "move", "data", "--to", "pair1-a-pool0", "--no-wait",
                "--max-bandwidth", "300K")
    wait_for_awaited_host(cluster, "db1")
    handle.pwrite(os.urandom(8 * MIB), 0)
    cluster.run("volume", "resize", "data", "--size", NEW_SIZE)
    time.sleep(5)
    path = connect_and_scan(destination["addresses"][1], source["nqn"], host.nqn)
    size = read_namespace_size(path, namespace_id)
    return 0 < size < NEW_SIZE, (f"5 s after the resize, the destination reports {size // MIB} of "
                                 f"{NEW_SIZE // MIB} MiB")


if __name__ == "__main__":
    run_scenario(run_case)
