"""`pool create` refuses a pool that has existed unless --recreate is given, and an emptied etcd
loses no pair membership.

Case: etcd is emptied, as docs/runbook.md allows. The five nodes of the only pair restart before
their file systems are mounted. `pool create` makes an empty pool under the old name without
--recreate, and the volume "does not exist".

--control keeps etcd's directory.
"""

import shutil

from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS
from harness.log_damage import VOLUME
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster


def run_case():
    with start_manual_cluster() as cluster:
        cluster.create_volume(VOLUME, "1M")
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS, *SHELVES, "manager", "etcd")
        for node in (*CONTROLLERS, *SHELVES):
            (cluster.directory / node).rename(cluster.directory / f"{node}.unmounted")
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory / "etcd")
        cluster.run_dev("start", "etcd", "manager", *SHELVES, *CONTROLLERS, *WATCHDOGS)
        result = cluster.run("pool", "create", "pair0", expected_status=None)
        if result.returncode != 0:
            return False, f"pool create is refused: {result.stderr.strip()}"
        lookup = cluster.run("volume", "show", VOLUME, expected_status=None)
        return True, f"pool create printed {result.stdout!r}; volume show: {lookup.stderr.strip()}"


run_script(run_case)
