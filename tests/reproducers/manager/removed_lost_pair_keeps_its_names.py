"""The catalog keeps no orphan, and `pair remove` gives up a lost pair.

pair0 is lost for good. The operator deletes it from the cluster file and runs `pair remove pair0`.
The names of its volumes stay in the catalog, also after `catalog rebuild` and the catalog's
one-minute synchronization, so they can be neither deleted nor created again for a restore.

--control: the manager is restarted after `pair remove`.
"""

import time

from harness.pairs import delete_pair_from_cluster_file, list_pair_nodes
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def run_case():
    with start_cluster(pair_count=2) as cluster:
        cluster.create_volume("records", "4M", "pair0-a")
        cluster.run_dev("kill", *list_pair_nodes("pair0"))
        delete_pair_from_cluster_file(cluster, "pair0")
        cluster.run("pair", "remove", "pair0")
        if IS_CONTROL:
            cluster.run_dev("kill", "manager")
            cluster.run_dev("start", "manager")
        time.sleep(5 if IS_CONTROL else 65)
        for command in (
            "catalog rebuild",
            "volume delete records --force",
            "volume create records --size 4M",
        ):
            result = cluster.run(*command.split(), "--timeout", "3s", expected_status=None)
            print(f"{command}: status {result.returncode} {result.stderr.strip()}")
        return result.returncode != 0, f"creating 'records' exits with {result.returncode}"


run_script(run_case)
