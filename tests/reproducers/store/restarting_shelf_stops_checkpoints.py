"""The pool continues without one faulty shelf, and requests stall at most 15 s.

All shelves write 10 MiB/s, so a checkpoint takes a few seconds. One shelf crashes and restarts
every 2 s, and the other two work. Whenever it is back, the running checkpoint puts new segments on
it, and its next crash rolls that checkpoint back. No checkpoint completes, and once the journal is
full, all writes hang for as long as the shelf keeps restarting.

--control leaves the shelf down after its first crash.
"""
import os
import random
import sys
import threading
import time

from harness.attachment import Attachment, write_ranges
from harness.pool_disks import start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import run_script
from harness.units import KIB, MIB

VOLUME_SIZE = 200 * MIB
WRITE_SIZE = 64 * KIB
SHELVES = ("pair0-shelf0", "pair0-shelf1", "pair0-shelf2")
STALL_TIMEOUT = 30


def restart_shelf_repeatedly(cluster, stop_event):
    while not stop_event.is_set():
        cluster.run_dev("kill", SHELVES[0])
        if "--control" in sys.argv:
            return
        time.sleep(0.5)
        cluster.run_dev("start", SHELVES[0])
        time.sleep(1.5)


def main():
    with start_store_cluster(
        "256M",
        "256M",
        {"journal.sync": "true", "watchdog.hang_timeout": "5s", "detection.peer_timeout": "5s"},
    ) as cluster:
        cluster.create_volume("database", VOLUME_SIZE)
        data = os.urandom(WRITE_SIZE)
        offsets = range(0, VOLUME_SIZE, WRITE_SIZE)
        handle = Attachment(cluster, "database").handle
        write_ranges(handle, ((offset, data) for offset in offsets), 20)
        write_ranges(handle, ((random.choice(offsets), data) for _ in range(4000)), 20)
        wait_for_next_checkpoint(cluster)
        cluster.run_dev("throttle", *SHELVES, "--rate", "10M")
        stop_event = threading.Event()
        thread = threading.Thread(target=restart_shelf_repeatedly, args=(cluster, stop_event))
        thread.start()
        try:
            deadline = time.monotonic() + 50
            writes = (
                (random.choice(offsets), data)
                for _ in iter(lambda: time.monotonic() < deadline, False)
            )
            write_count, is_complete = write_ranges(handle, writes, STALL_TIMEOUT, queue_depth=4)
        finally:
            stop_event.set()
            thread.join()
        rollback_count = cluster.read_log("pair0-a").count("checkpoint rolled back")
        if is_complete:
            print(f"{write_count} writes completed, with {rollback_count} rollbacks")
            return 0
        print(
            f"BUG: no write completed for {STALL_TIMEOUT} s after {write_count} writes; "
            f"{rollback_count} checkpoints were rolled back"
        )
        return 1


run_script(main)
