# Known issue: shows in some runs.
"""With a shelf down, new data has parity at any fill level.

Release 0.1.0 creates and fills a pool with one data disk per shelf. After the upgrade one shelf
stops, and a host overwrites its data. The disks are too small for narrower segments, so new data
has no parity.

--control runs `disk grow` after the upgrade.
"""

import dataclasses
import tempfile
from pathlib import Path

from control_plane_support import BINARY, IS_CONTROL, run_script

from end_to_end import test_parity_reserve
from end_to_end.test_parity_reserve import create_pools, overwrite_randomly
from harness.cluster import SHELVES, Cluster
from harness.redundancy import wait_for_redundancy
from harness.releases import build_release

test_parity_reserve.CAPACITY_MIB = 32


def run_case():
    with (tempfile.TemporaryDirectory(prefix="pairstore-") as directory,
          Cluster(Path(directory) / "cluster", binary=BINARY) as cluster):
        released = dataclasses.replace(cluster, binary=build_release("0.1.0") / "pairstore")
        create_pools(released, disks_per_shelf=1)
        overwrite_randomly(released, seed=1)
        released.stop()
        cluster.run_dev("up")
        wait_for_redundancy(cluster)
        if IS_CONTROL:
            cluster.run("disk", "grow")
        cluster.run_dev("kill", SHELVES[1])
        _, unprotected_bytes = overwrite_randomly(cluster, seed=2)
        return unprotected_bytes > 0, f"up to {unprotected_bytes} bytes had no parity"


run_script(run_case)
