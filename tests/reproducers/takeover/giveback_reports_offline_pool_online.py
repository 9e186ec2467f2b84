"""`giveback` returns once the controller serves its pools, and fails otherwise.

Two shelves are stopped, so `status` shows the pools as offline and hosts get no answer. `giveback
pair0-a` prints "pair0-a-pool0 is online on pair0-a" and exits with 0.

--control stops one shelf.
"""

import time

from harness.cluster import SHELVES, get_output
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, journal_size="32M")
        cluster.run_dev("kill", *SHELVES[: 1 if IS_CONTROL else 2])
        time.sleep(3)
        result = cluster.run("giveback", "pair0-a", expected_status=None)
        pool = cluster.get_pool()
        return (
            result.returncode == 0 and pool["state"] == "offline",
            (
                f"status {result.returncode}: {get_output(result)}; `status`:"
                f" {pool['state']} {pool['reason']}"
            ),
        )


run_script(check_case)
