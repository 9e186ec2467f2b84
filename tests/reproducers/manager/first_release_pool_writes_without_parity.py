# Known issue: shows in some runs.
"""With a shelf down, new data has parity at any fill level.

Release 0.1.0 creates and fills a pool with one data disk per shelf. After the upgrade one shelf
stops, and a host overwrites its data. The disks are too small for narrower segments, so new data
has no parity.

--control runs `disk grow` after the upgrade.
"""

from end_to_end.test_parity_reserve import fill_pool, overwrite_randomly
from harness.cluster import SHELVES
from harness.redundancy import wait_for_redundancy
from harness.releases import FIRST_RELEASE
from harness.reproducer import IS_CONTROL, make_cluster, run_script
from harness.stored_clusters import load_cluster

CAPACITY_MIB = 32


def run_case():
    with make_cluster() as cluster:
        load_cluster(cluster, FIRST_RELEASE, fill_pool, 1, CAPACITY_MIB)
        cluster.run_dev("up")
        wait_for_redundancy(cluster)
        if IS_CONTROL:
            cluster.run("disk", "grow")
        cluster.run_dev("kill", SHELVES[1])
        _, unprotected_bytes = overwrite_randomly(cluster, 2, CAPACITY_MIB)
        return unprotected_bytes > 0, f"up to {unprotected_bytes} bytes had no parity"


run_script(run_case)
