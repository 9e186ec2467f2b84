"""Placement chooses an online pool.

Two shelves of pair0 are killed, and `status` reports its pools as offline. pair1 is healthy.
`volume create` still chooses the pools of pair0, and fails after its timeout. The name then stays
locked, so that it cannot be created on pair1 either.

--control: both controllers of pair0 are killed instead.
"""

import time

from harness.pairs import list_pair_nodes
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def run_case():
    with start_cluster(pair_count=2) as cluster:
        cluster.create_volume("first", "1M", "pair1-a")
        nodes = list_pair_nodes("pair0")
        cluster.run_dev("kill", *(nodes[:4] if IS_CONTROL else nodes[4:6]))
        for controller in ("pair0-a", "pair0-b"):
            cluster.wait_for_pools(controller, state="offline")
        time.sleep(6)  # A manager samples the pools every 2 s.
        failed_names = []
        for name in ("data0", "data1", "data2", "data3"):
            result = cluster.run(
                "volume", "create", name, "--size", "1G", "--timeout", "2s", expected_status=None
            )
            if result.returncode != 0:
                failed_names.append(name)
                print(result.stderr.strip())
        for name in failed_names[:1]:
            result = cluster.run(
                "volume",
                "create",
                name,
                "--size",
                "1G",
                "--timeout",
                "2s",
                "--controller",
                "pair1-a",
                expected_status=None,
            )
            print(f"{name} on pair1-a: status {result.returncode} {result.stderr.strip()}")
        return bool(failed_names), f"{len(failed_names)} of 4 creations chose an offline pool"


run_script(run_case)
