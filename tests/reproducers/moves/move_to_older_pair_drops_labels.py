# Extended: it builds an earlier release.
"""A move to a pair of an earlier release drops the labels of a volume.

Trigger: during the upgrade from 6cec25df, the manager and pair0 run this release, and pair1 does
not yet. A volume of pair0 is labelled, and moved to pair1, as `pair drain` or `balance` can do.

Effect: the move succeeds without a warning, and the labels are gone. `volume list --label` no
longer selects the volume. A lock, group or schedule makes the same move fail instead.

--control upgrades pair1 too.
"""

from harness.cluster import PAIR_NODES, get_output
from harness.redundancy import wait_for_redundancy
from harness.releases import make_release_view
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync


def run_case():
    with make_cluster() as cluster:
        start_with_sync(make_release_view(cluster), pair_count=2, pool_size="64M")
        nodes = ["manager", *PAIR_NODES]
        nodes += [node.replace("pair0", "pair1") for node in PAIR_NODES] if IS_CONTROL else []
        for node in nodes:
            cluster.stop_node(node)
            cluster.run_dev("start", node)
            wait_for_redundancy(cluster)
        cluster.create_volume("records", "4M")
        cluster.run("volume", "label", "records", "backup=nightly")
        result = cluster.run("volume", "move", "records", "--to", "pair1", expected_status=None)
        print(f"status {result.returncode}: {get_output(result)}")
        volumes = cluster.run_json("volume", "list", "--label", "backup=nightly")["volumes"]
        return not volumes, f"the label selects {[volume['name'] for volume in volumes]}"


run_script(run_case)
