# Known issue: shows in every run.
"""A move is refused if it splits a snapshot group.

Release f8caeae takes one snapshot of two volumes, and does not record the group. After the upgrade,
a move of one volume succeeds with a warning, and the group can no longer be restored at one point.

--control takes the snapshot after the upgrade.
"""

from operator_support import BINARY, IS_CONTROL, Cluster, run_case

from harness.releases import build_release

GROUP = ("nightly", "--volume", "data", "--volume", "log")
EARLIER_BINARY = build_release("f8caeae") / "pairstore"


def check_case():
    with Cluster(EARLIER_BINARY) as cluster:
        cluster.start()
        for name in ("data", "log"):
            cluster.create_volume(name, "1M")
        if not IS_CONTROL:
            cluster.run("snapshot", "create", *GROUP)
        cluster.run_dev("down")
        cluster.binary = BINARY
        cluster.run_dev("up")
        cluster.wait_for_redundancy()
        if IS_CONTROL:
            cluster.run("snapshot", "create", *GROUP)
        move = cluster.run("volume", "move", "data", "--to", "pair0-b", check=False)
        restore = cluster.run("snapshot", "restore", *GROUP, "--yes", check=False)
    return restore.returncode != 0, (
        f"volume move exited with {move.returncode}; snapshot restore: {restore.output}")


run_case(check_case)
