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
import sys

import store_support
from store_support import KIB, MIB, Cluster, SetupError, run_script, write_ranges

from harness.releases import THIRD_RELEASE, build_release

CAPACITY = 64 * MIB
DISK_COUNT = 8
EMPTY_SLOT_INDEXES = () if "--control" in sys.argv else range(4, DISK_COUNT)
WRITE_SIZE = 64 * KIB
DATA = os.urandom(WRITE_SIZE)


class ClusterWithEmptySlots(Cluster):
    def run_dev(self, command, *arguments, check=True):
        # The shelf cannot open a directory as a disk.
        if command == "up" and not arguments:
            for slot_index in EMPTY_SLOT_INDEXES:
                os.makedirs(self.get_disk_path(0, slot_index), exist_ok=True)
        return super().run_dev(command, *arguments, check=check)


def overwrite_volume(cluster):
    """Return False after a stall of 20 s."""
    offsets = list(range(0, CAPACITY, WRITE_SIZE))
    random.shuffle(offsets)
    with cluster.attach("database") as handle:
        return write_ranges(handle, ((offset, DATA) for offset in offsets), 20)[1]


def main():
    new_binary = store_support.BINARY
    store_support.BINARY = str(build_release(THIRD_RELEASE) / "pairstore")
    with ClusterWithEmptySlots(f"{CAPACITY // MIB}M", "8M", {}, DISK_COUNT) as cluster:
        cluster.create_volume("database", CAPACITY)
        if not overwrite_volume(cluster):
            raise SetupError("release b565d36 did not complete the writes")
        cluster.run_dev("down")
        store_support.BINARY = new_binary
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
