"""A pool with 3 to 8 data disks per shelf survives the loss of any 3 disks, and an acknowledged
write can always be checkpointed.

A pool with 5 data disks per shelf (6+3) is 75% full. `disk fail` takes 2 disks of one shelf out of
service, and is accepted. The free segment count still includes the extents of those disks, although
new segments never take them, so it is three times too high. Garbage collection starts too late, the
shelf's other disks fill, every checkpoint fails, and all writes hang until the disks are replaced.

--control fails 3 disks of that shelf, a worse fault, which the pool tolerates.
"""
import os
import random
import sys
import time

from harness.attachment import Attachment, write_ranges
from harness.cluster import POOL
from harness.pool_disks import start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import run_script
from harness.units import KIB, MIB

VOLUME_SIZE = 192 * MIB
MAX_WRITE_COUNT = 400_000


def main():
    failed_count = 3 if "--control" in sys.argv else 2
    with start_store_cluster("256M", "512M", data_disks_per_shelf=5) as cluster:
        cluster.create_volume("database", VOLUME_SIZE, options=["--reserve"])
        data = os.urandom(256 * KIB)
        handle = Attachment(cluster, "database").handle
        write_ranges(handle, ((offset, data) for offset in range(0, VOLUME_SIZE, len(data))), 30)
        wait_for_next_checkpoint(cluster)
        for index in range(failed_count):
            result = cluster.run("disk", "fail", f"pair0-shelf0/{POOL}-data{index}",
                                 expected_status=None)
            if result.returncode != 0:
                print(f"disk fail was refused: {result.stderr.strip()}")
                return 0
        block = data[:4096]
        deadline = time.monotonic() + 50
        writes = (
            (random.randrange(VOLUME_SIZE // 4096) * 4096, block)
            for _ in range(MAX_WRITE_COUNT)
            if time.monotonic() < deadline
        )
        write_count, is_complete = write_ranges(handle, writes, 30)
        if is_complete:
            print(f"{write_count} overwrites completed with {failed_count} failed disks")
            return 0
        print(
            "\n".join(
                line
                for line in cluster.run("disk", "list").stdout.splitlines()
                if "pair0-b-pool0" not in line
            )
        )
        print(
            f"BUG: overwrites hang for 30 s after {write_count} writes; checkpoint_obstacle is "
            f"{cluster.get_pool()['checkpoint_obstacle']!r}"
        )
        return 1


run_script(main)
