"""Capacity is exact, and the pool sets aside a reserved volume's size, less the blocks that only it
holds.

A reserved, fully written volume is cloned, and the clone is trimmed or overwritten. Only the volume
holds its blocks then, and overwriting them takes no space. The pool nevertheless counts them both
as used and as reserved, and refuses another volume's writes with ENOSPC while half of it is free.

--control deletes the clone instead of trimming it.
"""
import os
import sys

import nbd

from harness.attachment import Attachment
from harness.pool_disks import start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import run_script
from harness.units import MIB


def main():
    with start_store_cluster("64M", "16M") as cluster:
        data = os.urandom(MIB)
        cluster.create_volume("database", "30M", options=["--reserve"])
        with Attachment(cluster, "database") as handle:
            for index in range(30):
                handle.pwrite(data, index * MIB)
        cluster.run("volume", "clone", "test", "--from", "database")
        if "--control" in sys.argv:
            cluster.run("volume", "delete", "test", "--purge")
        else:
            with Attachment(cluster, "test") as handle:
                handle.trim(30 * MIB, 0)
        wait_for_next_checkpoint(cluster)
        cluster.create_volume("imaging", "32M")
        with Attachment(cluster, "imaging") as handle:
            for index in range(32):
                try:
                    handle.pwrite(data, index * MIB)
                except nbd.Error as error:
                    pool = cluster.get_pool()
                    print(
                        f"BUG: {error.errno} after {index} MiB, expected space for 34 MiB; "
                        f"used_bytes is {pool['used_bytes']}, reserved_bytes is "
                        f"{pool['reserved_bytes']}, expected 0"
                    )
                    return 1
        print("32 MiB were written beside the reserved volume")
        return 0


run_script(main)
