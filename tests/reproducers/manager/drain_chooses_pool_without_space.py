"""`pair drain` moves a pair's volumes, and can be repeated.

Pools have 64 MiB. One pool of pair1 holds 40 MiB, and the other is empty but has a large thin
volume. The drain of a volume with 32 MiB chooses the first pool every time, and is cancelled.

--control has no thin volume.
"""

import os

from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB


def run_case():
    with start_cluster(pair_count=2, pool_size="64M") as cluster:
        for name, size_mib, controller in (("data", 32, "pair0-a"), ("other", 40, "pair1-a")):
            with Gateway(cluster, [cluster.create_volume(name, "40M", controller)]) as gateway:
                handle = gateway.connect(name)
                for index in range(size_mib):
                    handle.pwrite(os.urandom(MIB), index * MIB)
        if not IS_CONTROL:
            cluster.create_volume("thin", "1G", "pair1-b")
        cluster.wait_for_pools(journal_used_bytes=0)
        cluster.run("catalog", "rebuild")  # Refreshes the manager's samples.
        for _ in range(3):
            result = cluster.run("pair", "drain", "pair0", expected_status=None)
            if result.returncode == 0:
                return False, result.stdout.strip()
        return True, f"3 of 3 drains fail beside an empty pool: {result.stderr.strip()}"


run_script(run_case)
