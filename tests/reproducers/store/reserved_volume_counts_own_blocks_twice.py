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
from store_support import MIB, Cluster, run_script


def main():
    with Cluster("64M", "16M") as cluster:
        data = os.urandom(MIB)
        cluster.create_volume("database", "30M", "--reserve")
        with cluster.attach("database") as handle:
            for index in range(30):
                handle.pwrite(data, index * MIB)
        cluster.run("volume", "clone", "test", "--from", "database")
        if "--control" in sys.argv:
            cluster.run("volume", "delete", "test")
        else:
            with cluster.attach("test") as handle:
                handle.trim(30 * MIB, 0)
        cluster.wait_for_checkpoint()
        cluster.create_volume("imaging", "32M")
        with cluster.attach("imaging") as handle:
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
