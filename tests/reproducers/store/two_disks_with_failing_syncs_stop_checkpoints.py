"""A 4+2 pool survives the loss of any two disks, and a disk whose writes keep failing is left out.

fsync fails with EIO on one data disk in each of two shelves. Each failure disconnects the whole
shelf for a moment. The pool then lacks a write quorum, which prevents the suspension of one disk
and ends that of the other. So both stay `online`, every checkpoint is rolled back, and writes
stop once the journal is full.

--control makes the writes of the same two disks fail instead.
"""
import os
import sys
import time

from harness.attachment import Attachment, write_ranges
from harness.failing_data_disks import mount_failing_disks
from harness.pool_disks import start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import run_script
from harness.units import KIB

WRITE_SIZE = 64 * KIB
WRITE_COUNT = 512
DURATION = 45


def main():
    with start_store_cluster(
        "128M",
        "16M",
        {"journal.sync": "true", "watchdog.hang_timeout": "5s", "detection.peer_timeout": "5s"},
    ) as cluster:
        mount_failing_disks(cluster)
        cluster.create_volume("database", "1M")
        data = os.urandom(WRITE_SIZE)
        handle = Attachment(cluster, "database").handle
        handle.pwrite(data, 0)
        wait_for_next_checkpoint(cluster)
        operation = "write" if "--control" in sys.argv else "fsync"
        for name in ("0-0", "1-0"):
            open(f"{cluster.directory}/backing/{name}.{operation}", "w").close()
        deadline = time.monotonic() + DURATION
        writes = (
            (index % 16 * WRITE_SIZE, data)
            for index in range(WRITE_COUNT)
            if time.monotonic() < deadline
        )
        write_count, _ = write_ranges(handle, writes, 20, queue_depth=4)
        rollback_count = cluster.read_log("pair0-a").count("checkpoint rolled back")
        if write_count == WRITE_COUNT:
            print(f"all {WRITE_COUNT} writes completed, after {rollback_count} rollbacks")
            return 0
        pool = cluster.get_pool()
        print(
            f"BUG: {write_count} of {WRITE_COUNT} writes completed in {DURATION} s; "
            f"{rollback_count} checkpoints were rolled back; journal_used_bytes is "
            f"{pool['journal_used_bytes']} of {pool['journal_size_bytes']}"
        )
        return 1


run_script(main)
