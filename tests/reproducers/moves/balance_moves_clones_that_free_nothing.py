# Known issue: shows in every run.
"""`balance` moves clones whose blocks are shared, which relieves nothing and fills other pools.

Trigger: a pool is 85% full, and has clones of one template. With --control it has no clones.
Effect: each run moves one clone, names nothing as unresolved and exits with 0. The pool stays as
full, and each clone becomes a full copy in another pool. Moving `data` would have sufficed.
Cause: src/manager/routes/balance_routes.cc:75 takes the bytes that a move copies, which include the
shared blocks (src/manager/routes/move_contents.cc:23), for the bytes that it frees.
"""

import os
import time

from harness.attachment import Attachment, write_bytes
from harness.cluster import STALL_TOLERANT_SETTINGS, Cluster, get_output
from harness.reproducer import IS_CONTROL, Verdict, run_script, start_cluster
from harness.units import MIB

CLONE_COUNT = 0 if IS_CONTROL else 12
RUN_COUNT = 6


def get_used_mebibytes(cluster: Cluster) -> list[int]:
    time.sleep(3)
    return [pool["used_bytes"] // MIB for pool in cluster.get_pools()]


def run_case() -> Verdict:
    with start_cluster(pair_count=2, pool_size="200M", settings=STALL_TOLERANT_SETTINGS) as cluster:
        for name, size_mib in (("template", 40), ("data", 60), ("images", 70)):
            cluster.create_volume(name, f"{size_mib}M")
            with Attachment(cluster, name) as handle:
                write_bytes(handle, os.urandom(size_mib * MIB))
        cluster.run("snapshot", "create", "base", "--volume", "template")
        for index in range(CLONE_COUNT):
            cluster.run("volume", "clone", f"boot{index}", "--from", "template@base")
        cluster.wait_for_checkpoint()
        initial_sizes = get_used_mebibytes(cluster)
        assert initial_sizes[0] > 160, f"the pools use {initial_sizes} MiB"
        for _ in range(RUN_COUNT):
            result = cluster.run("balance", expected_status=None)
            sizes = get_used_mebibytes(cluster)
            print(result.returncode, sizes, *(line for line in get_output(result).splitlines()
                                              if line.startswith(("moved", "pairstore"))))
            if sizes[0] <= 150:
                break
        return (sizes[0] > 150,
                f"the pools of 200 MiB used {initial_sizes} MiB before `balance`, and now {sizes}")


if __name__ == "__main__":
    run_script(run_case)
