"""`giveback` returns once the controller serves its pools, and fails otherwise.

Two shelves are stopped, so `status` shows the pools as offline and hosts get no answer. `giveback
pair0-a` prints "pair0-a-pool0 is online on pair0-a" and exits with 0.

--control stops one shelf.
"""

import time

from operator_support import IS_CONTROL, SHELVES, Cluster, run_case


def check_case():
    with Cluster() as cluster:
        cluster.start()
        cluster.run_dev("kill", *SHELVES[: 1 if IS_CONTROL else 2])
        time.sleep(3)
        result = cluster.run("giveback", "pair0-a", check=False)
        pool = cluster.get_pool()
        return (
            result.returncode == 0 and pool["state"] == "offline",
            (
                f"status {result.returncode}: {result.output}; `status`:"
                f" {pool['state']} {pool['reason']}"
            ),
        )


run_case(check_case)
