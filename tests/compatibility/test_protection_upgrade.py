"""Deleted volumes and locks in a cluster of which a part runs the previous release."""

from compatibility.test_older_peers import upgrade_nodes
from harness.cluster import PAIR_NODES
from harness.waiting import wait_until


def test_old_pair_gets_no_lock_and_its_snapshots_keep_their_volumes(unstarted_cluster,
                                                                    unstarted_released):
    def run_refused_command(command):
        return cluster.run(*command.split(), expected_status=1).stderr

    cluster = unstarted_cluster
    released = unstarted_released.start("--pairs", 2, pool_size="128M")
    for name in ("kept", "replaced"):
        released.run("snapshot", "create", released.create_volume(name, "1M") + "@old")
    released.run("volume", "delete", "replaced")
    released.create_volume("replaced", "1M")
    upgrade_nodes(cluster, "manager", *PAIR_NODES)
    wait_until(lambda: cluster.run("snapshot", "create", "kept@locked", "--lock", "1h",
                                   expected_status=None).returncode == 0, "the pool is at level 5")
    cluster.run("snapshot", "restore", "kept@old", "--yes")
    assert "another volume" in run_refused_command("snapshot restore replaced@old --yes")
    assert "has a lock" in run_refused_command("volume move kept --to pair1")

    # The old pair must still load its checkpoint after a snapshot with an origin has arrived.
    cluster.run("snapshot", "create", "replaced@new")
    cluster.run("volume", "move", "replaced", "--to", "pair1-a")
    released.run_dev("kill", "pair1-a")
    cluster.run("snapshot", "restore", "replaced@new", "--yes")
    assert "upgrade" in run_refused_command("snapshot lock replaced@new --for 1h")
    assert "undelete" not in cluster.run("volume", "delete", "replaced").stderr
    assert cluster.run_json("volume", "list", "--deleted")["volumes"] == []
