# Known issue: shows in every run.
"""A move is refused if it splits a snapshot group.

Release f8caeae takes one snapshot of two volumes, and does not record the group. After the upgrade,
a move of one volume succeeds with a warning, and the group can no longer be restored at one point.

--control takes the snapshot after the upgrade.
"""

from harness.cluster import get_output
from harness.redundancy import wait_for_repair
from harness.releases import SECOND_RELEASE
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.stored_clusters import load_cluster

GROUP = ("nightly", "--volume", "data", "--volume", "log")


def create_two_volumes(released, snapshot_kind):
    start_with_sync(released, journal_size="32M")
    for name in ("data", "log"):
        released.create_volume(name, "1M")
    if snapshot_kind == "group":
        released.run("snapshot", "create", *GROUP)


def check_case():
    with make_cluster() as cluster:
        load_cluster(cluster, SECOND_RELEASE, create_two_volumes, "none" if IS_CONTROL else "group")
        cluster.run_dev("up")
        wait_for_repair(cluster)
        if IS_CONTROL:
            cluster.run("snapshot", "create", *GROUP)
        move = cluster.run("volume", "move", "data", "--to", "pair0-b", expected_status=None)
        restore = cluster.run("snapshot", "restore", *GROUP, "--yes", expected_status=None)
    return restore.returncode != 0, (
        f"volume move exited with {move.returncode}; snapshot restore: {get_output(restore)}")


run_script(check_case)
