"""A pool reports `nearly_full` before hosts get ENOSPC.

`capacity` is raised from 64M to 256M without `disk grow`, so admission stops at about 87 MiB.
`status`, the metrics and placement still use 256M: `nearly_full` stays false and
PairstorePoolFilling stays silent up to the first ENOSPC.

--control leaves the capacity unchanged.
"""
import os
import sys

import nbd

from harness.attachment import Attachment
from harness.pool_disks import set_pool_key, start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import SetupError, run_script
from harness.units import MIB


def main():
    with start_store_cluster("64M", "16M") as cluster:
        if "--control" not in sys.argv:
            cluster.run_dev("down")
            set_pool_key(cluster, "data_disk_size", None)
            set_pool_key(cluster, "capacity", "256M")
            cluster.run_dev("up")
        cluster.create_volume("images", "120M")
        handle = Attachment(cluster, "images").handle
        try:
            for offset in range(0, 120 * MIB, MIB):
                handle.pwrite(os.urandom(MIB), offset)
        except nbd.Error as error:
            if error.errno != "ENOSPC":
                raise SetupError(str(error))
        else:
            print("no write was refused")
            return 0
        handle.trim(4 * MIB, 0)
        wait_for_next_checkpoint(cluster)
        pool = cluster.get_pool()
        print(
            f"4 MiB below the first ENOSPC: {pool['used_bytes'] // MIB} of "
            f"{pool['capacity_bytes'] // MIB} MiB, nearly_full is {pool['nearly_full']}"
        )
        return 0 if pool["nearly_full"] else 1


run_script(main)
