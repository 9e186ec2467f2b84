# Extended: it takes over two minutes.
"""A full pool can be overwritten forever, also with a shelf down.

A 512M pool with four data disks per shelf is 89% full. After `disk fail` of one disk, new segments
get columns on it and stay degraded. When another shelf then stops, garbage collection runs out of
free segments, and every write hangs. Release b565d36 restores the redundancy and goes on writing.
--control omits `disk fail`.
"""
import os
import random
import sys

from harness.attachment import Attachment, write_ranges
from harness.cluster import POOL
from harness.pool_disks import start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import SetupError, run_script
from harness.units import KIB, MIB

VOLUME_SIZE = 455 * MIB
WRITE_SIZE = 64 * KIB
STALL_SECONDS = 30


def write_volume(handle, is_random=True):
    """Return False after a stall."""
    offsets = list(range(0, VOLUME_SIZE, WRITE_SIZE))
    if is_random:
        random.shuffle(offsets)
    data = os.urandom(WRITE_SIZE)
    return write_ranges(handle, ((offset, data) for offset in offsets), STALL_SECONDS, 8)[1]


def main():
    with start_store_cluster("512M", "16M", data_disks_per_shelf=4) as cluster:
        cluster.create_volume("records", VOLUME_SIZE)
        handle = Attachment(cluster, "records").handle
        if not write_volume(handle, is_random=False):
            raise SetupError("the first pass stalled")
        wait_for_next_checkpoint(cluster)
        if "--control" not in sys.argv:
            cluster.run("disk", "fail", f"pair0-shelf0/{POOL}-data0")
        if not write_volume(handle):
            raise SetupError("the second pass stalled")
        cluster.run_dev("kill", "pair0-shelf1")
        if write_volume(handle) and write_volume(handle):
            print("writes continue")
            return 0
        print(f"writes hang for {STALL_SECONDS} s: {cluster.get_pool()['checkpoint_obstacle']}")
        return 1


run_script(main)
