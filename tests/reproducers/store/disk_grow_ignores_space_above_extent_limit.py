"""`disk grow` makes a raised capacity usable, and an acknowledged write can always be checkpointed.

A pool uses at most 16,384 extents per disk, of the size that was chosen at its creation. For a pool
of 6 GiB or more that is 8 times its first disk size. To need little space, this script creates a
1 MiB pool (170 times), raises its capacity to 2 GiB, and runs `disk grow`. That extends the files
and then fails, blaming the cluster file. The pool admits writes that its extents cannot hold.
Checkpoints fail for ever, all writes
hang, and neither another `disk grow`, a trim nor a deletion helps.

--control creates the pool with 32 MiB, from which 2 GiB is within the limit.
Needs 4 GiB in the temporary directory.
"""
import os
import sys
import time

import nbd

from harness.attachment import Attachment, write_ranges
from harness.cluster import POOL
from harness.pool_disks import set_pool_key, start_store_cluster
from harness.reproducer import run_script
from harness.units import KIB, MIB

WRITE_SIZE = 256 * KIB
BATCH_SIZE = 4 * MIB
VOLUME_SIZE = 1536 * MIB


def main():
    first_capacity = "32M" if "--control" in sys.argv else "1M"
    with start_store_cluster(first_capacity, "128M", data_disks_per_shelf=1) as cluster:
        cluster.run_dev("down")
        set_pool_key(cluster, "capacity", "2G")
        set_pool_key(cluster, "data_disk_size", None)
        result = cluster.run_dev("up", expected_status=None)
        if result.returncode != 0:
            print(f"the controllers refused the capacity: {result.stderr.strip()}")
            return 0
        result = cluster.run("disk", "grow", POOL, expected_status=None)
        print(f"disk grow exits with {result.returncode}: {result.stderr.strip()}")
        cluster.create_volume("database", VOLUME_SIZE)
        data = os.urandom(WRITE_SIZE)
        handle = Attachment(cluster, "database").handle
        written_size = 0
        while written_size < VOLUME_SIZE and not cluster.get_pool()["checkpoint_obstacle"]:
            offsets = range(written_size, written_size + BATCH_SIZE, WRITE_SIZE)
            try:
                write_count, _ = write_ranges(handle, ((offset, data) for offset in offsets), 20)
            except nbd.Error as error:
                print(f"a write was refused: {error}")
                return 0
            written_size += write_count * WRITE_SIZE
        if written_size == VOLUME_SIZE:
            print(f"all {VOLUME_SIZE // MIB} MiB were written")
            return 0
        for command in (("disk", "grow", POOL),
                        ("volume", "delete", "database", "--force", "--purge")):
            result = cluster.run(*command, expected_status=None)
            print(f"{' '.join(command)} exits with {result.returncode}: {result.stderr.strip()}")
        time.sleep(10)
        pool = cluster.get_pool()
        if not pool["checkpoint_obstacle"]:
            print("checkpoints succeed again")
            return 0
        print(
            f"BUG: checkpoints fail after {written_size // MIB} MiB in a pool of "
            f"{pool['capacity_bytes'] // MIB} MiB; checkpoint_obstacle is "
            f"{pool['checkpoint_obstacle']!r}, lacks_parity_reserve {pool['lacks_parity_reserve']}"
        )
        return 1


run_script(main)
