"""A volume's name is unique in the cluster.

A move's destination is lost after the cutover. The operator removes that pair while the source is
offline, which releases the name although the source keeps its copy. `volume create` takes the name,
and after `move cancel --accept-data-loss` two pools have a volume of that name.

--control keeps the source online.
"""

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.moves import start_move_and_wait_for_commit
from harness.pairs import delete_pair_from_cluster_file, list_pair_nodes
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB

VOLUME_SIZE = 3 * MIB
SOURCE_NODES = list_pair_nodes("pair0")[:4]


def run_case():
    with start_cluster(pair_count=4, pool_size="64M", settings=STALL_TOLERANT_SETTINGS) as cluster:
        with Gateway(cluster, [cluster.create_volume("data", str(VOLUME_SIZE))]) as gateway:
            gateway.connect("data").pwrite(b"0" * VOLUME_SIZE, 0)
        start_move_and_wait_for_commit(cluster, "pair1")
        cluster.run_dev("kill", *list_pair_nodes("pair1"))
        if not IS_CONTROL:
            cluster.run_dev("kill", *SOURCE_NODES)
        delete_pair_from_cluster_file(cluster, "pair1")
        cluster.run("pair", "remove", "pair1")
        cluster.run("volume", "create", "data", "--size", "1M", "--controller", "pair2-a",
                    "--timeout", "5s", expected_status=None)
        if not IS_CONTROL:
            cluster.run_dev("start", *reversed(SOURCE_NODES))
        cluster.wait_for_pools(state="online")
        cluster.run("move", "cancel", "data", "--accept-data-loss", "--destination-stopped")
        pool_names = [volume["pool"] for volume in cluster.run_json("volume", "list")["volumes"]]
        return len(pool_names) != 1, f"the pools with a volume 'data' are {pool_names}"


run_script(run_case)
