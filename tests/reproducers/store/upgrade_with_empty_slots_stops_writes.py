# Extended: it takes about a minute.
"""A full pool of b565d36 can still be overwritten after the upgrade.

One shelf has never had the last four of its eight data disks. Release b565d36 counts those slots,
and the pool is filled. The new release allocates no extent in an empty slot, so that shelf's four
disks must hold a third of each segment. Checkpoints fail with "segments are in use", and all
writes stop.

--control creates the pool with all disks.
"""
import os
import random

from harness.attachment import Attachment, write_ranges
from harness.pool_disks import erase_pools, get_disk_path
from harness.releases import THIRD_RELEASE
from harness.reproducer import IS_CONTROL, SetupError, make_cluster, run_script
from harness.stored_clusters import load_cluster, make_pattern
from harness.units import KIB, MIB

CAPACITY = 64 * MIB
DISK_COUNT = 8
WRITE_SIZE = 64 * KIB
DATA = make_pattern("data", WRITE_SIZE)


def overwrite_volume(cluster):
    """Return False after a stall of 20 s."""
    offsets = list(range(0, CAPACITY, WRITE_SIZE))
    random.shuffle(offsets)
    with Attachment(cluster, "database") as handle:
        return write_ranges(handle, ((offset, DATA) for offset in offsets), 20)[1]


def fill_pool_with_empty_slots(released, installed_count):
    released.start(pool_size=f"{CAPACITY // MIB}M", journal_size="8M")
    erase_pools(released, DISK_COUNT)
    for slot_index in range(installed_count, DISK_COUNT):
        os.makedirs(get_disk_path(released, 0, slot_index))  # The shelf cannot open it as a disk.
    released.run_dev("up")
    released.create_volume("database", CAPACITY)
    if not overwrite_volume(released):
        raise SetupError("release b565d36 did not complete the writes")


def main():
    with make_cluster() as cluster:
        load_cluster(cluster, THIRD_RELEASE, fill_pool_with_empty_slots,
                     DISK_COUNT if IS_CONTROL else 4)
        cluster.run_dev("up")
        if all(overwrite_volume(cluster) for _ in range(2)):
            print("all overwrites completed")
            return 0
        status = cluster.run("status").stdout
        print(status)
        if "segments are in use" not in status:
            raise SetupError("the writes stalled, but status reports no lack of segments")
        print("BUG: checkpoints lack segments after the upgrade, and overwrites stall")
        return 1


run_script(main)
