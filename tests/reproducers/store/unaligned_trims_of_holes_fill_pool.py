"""A block takes space from its first write, so trimming an empty volume takes none (docs/space.md).

A host trims a volume that was never written, in ranges of 64 KiB that start at sector 63, as a file
system in a legacy partition does. Each range allocates the blocks at its ends. The pool becomes
full, and the first write of another volume gets ENOSPC.

--control starts the ranges at sector 64.
"""
import sys

import nbd

from harness.attachment import Attachment
from harness.pool_disks import start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import run_script
from harness.units import KIB, MIB

TRIM_SIZE = 64 * KIB
TRIM_COUNT = 4200


def main():
    first_offset = 512 * (64 if "--control" in sys.argv else 63)
    with start_store_cluster("16M", "8M") as cluster:
        cluster.create_volume("empty", "1G")
        cluster.create_volume("database", "4M")
        with Attachment(cluster, "empty") as handle:
            for index in range(TRIM_COUNT):
                handle.trim(TRIM_SIZE, first_offset + 2 * index * TRIM_SIZE)
        wait_for_next_checkpoint(cluster)
        print(f"{cluster.get_pool()['used_bytes']} bytes are used before any write")
        with Attachment(cluster, "database") as handle:
            try:
                handle.pwrite(b"d" * (4 * MIB), 0)
            except nbd.Error as error:
                print(f"the pool's first write failed with {error.errno}")
                return 1
        return 0


run_script(main)
