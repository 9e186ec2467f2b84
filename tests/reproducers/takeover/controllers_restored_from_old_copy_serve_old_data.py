# Extended: it depends on real time, and tests/unit/simulator covers the bug.
"""Controllers that boot from a copy of any age serve the pool without a write.

docs/guarantees.md says that a pool whose controllers are both restored from a copy is offline, and
that the last writes can be lost unnoticed only "if the copy has all earlier ones". Here the copy
lacks 32 MiB of earlier writes, which are several laps of the ring and many checkpoints.

Trigger: default settings. The controllers' directories are copied while they run, as by a snapshot
of their VMs' disks. Later a quiet pool acknowledges a write, and both controllers stop before the
next mailbox write. Both boot from the copies, so their boot IDs are new.

Effect: the pool is online without a command or a message, and the write is lost. With
--shelves-first, the shelves stop 3 s before the controllers, and all writes of those 3 s are lost.

Cause: after a reboot, restore_journal_id() (src/ha/recovery/local_log_recovery.cc) gives the
journal its ID back, and raises its acknowledged position to the mailbox's checkpoint. Nothing
compares the local log with that checkpoint, so check_journal_reaches_checkpoint()
(src/ha/journal_recovery.cc) cannot see that the files are older.

--control restores the same copies without a new boot ID. The pool then stays offline.
"""

import os
import shutil
import signal
import sys
import time

from harness.attachment import Attachment, write_bytes
from harness.cluster import CONTROLLERS, SHELVES, STALL_TOLERANT_SETTINGS, WATCHDOGS
from harness.machines import change_boot_id
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE, MIB
from harness.waiting import poll_until

STOPS_SHELVES_FIRST = "--shelves-first" in sys.argv
OLD_BLOCK, NEW_BLOCK = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


def write_last_blocks(cluster, handle):
    """Return the number of acknowledged blocks. The controllers are stopped at once."""
    process_ids = [cluster.get_process_id(name) for name in CONTROLLERS]
    if STOPS_SHELVES_FIRST:
        cluster.run_dev("kill", *SHELVES)
    block_count = 30 if STOPS_SHELVES_FIRST else 1
    for index in range(block_count):
        time.sleep(0.1)
        handle.pwrite(NEW_BLOCK, index * BLOCK_SIZE)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    return block_count


def run_case():
    # The timeouts only keep a busy machine from adding a takeover.
    with start_manual_cluster(STALL_TOLERANT_SETTINGS) as cluster:
        cluster.wait_for_pools(log_location="controllers")
        attachment = Attachment(cluster, cluster.create_volume("data"))
        attachment.handle.pwrite(OLD_BLOCK * 30, 0)
        cluster.wait_for_checkpoint()
        for name in CONTROLLERS:
            shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.copy",
                            symlinks=True)
        write_bytes(attachment.handle, os.urandom(32 * MIB), MIB)
        cluster.wait_for_pools(log_location="controllers")
        cluster.run_dev("kill", *WATCHDOGS)
        time.sleep(4)

        block_count = write_last_blocks(cluster, attachment.handle)
        cluster.run_dev("kill", *CONTROLLERS)
        attachment.process.kill()
        for name in CONTROLLERS:
            shutil.rmtree(cluster.directory / name)
            (cluster.directory / f"{name}.copy").rename(cluster.directory / name)
        if not IS_CONTROL:
            change_boot_id(cluster)
        cluster.run_dev("start", *SHELVES, *CONTROLLERS, *WATCHDOGS)

        if not poll_until(lambda: cluster.get_pool()["state"] == "online", 10, 0.2):
            return False, f"the pool is offline: {cluster.get_pool()['reason']}"
        with Attachment(cluster, "data", "--read-only") as handle:
            lost_count = sum(handle.pread(BLOCK_SIZE, index * BLOCK_SIZE) != NEW_BLOCK
                             for index in range(block_count))
        return lost_count > 0, (f"the pool is online without a command, and {lost_count} of "
                                f"{block_count} acknowledged blocks have their old data")


if __name__ == "__main__":
    run_script(run_case, attempt_count=3)
