"""With too many disks down or frozen, reads wait. docs/disks.md: "Reads of data that is still being
rebuilt on another shelf wait for this one."

While a shelf's disks are rebuilt, one data disk of another shelf completes no I/O for 3 s. No byte
is damaged, and no I/O of a disk fails. With --two-shelves there is no rebuild, and the data disks
of two shelves stall.

Expected: reads pause. With the bug, those that arrive about 2 s into the stall give EIO. That
depends on the phase of a 100 ms timer, so the script repeats the stall up to 15 times.
--control stops the whole shelf process with SIGSTOP for 3 s instead.
"""
import os
import random
import signal
import sys
import time

import nbd

from harness.attachment import Attachment, fill_blocks, make_versioned_block
from harness.failing_data_disks import mount_failing_disks, set_disk_fault, start_rebuild
from harness.pool_disks import start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import IS_CONTROL, SetupError, run_script
from harness.units import BLOCK_SIZE, MIB

BLOCK_COUNT = 128 * MIB // BLOCK_SIZE
STALL_DURATION = 3
STALLS_TWO_SHELVES = "--two-shelves" in sys.argv
STALLED_DISKS = [(0, 0), (0, 1), (1, 0), (1, 1)] if STALLS_TWO_SHELVES else [(1, 0)]


def set_stall(cluster, is_stalled):
    if IS_CONTROL:
        for shelf_index in {shelf_index for shelf_index, _ in STALLED_DISKS}:
            with open(f"{cluster.directory}/run/pair0-shelf{shelf_index}.pid") as file:
                os.kill(int(file.read()), signal.SIGSTOP if is_stalled else signal.SIGCONT)
        return
    for disk in STALLED_DISKS:
        for operation in ("read", "write", "fsync"):
            set_disk_fault(cluster, *disk, operation, "hang" if is_stalled else None)


def read_during_stall(cluster, handle):
    """Return the times, in seconds after the start of the stall, at which the failed reads were
    sent.
    """
    set_stall(cluster, True)
    reads, start_time = [], time.monotonic()
    while (elapsed := time.monotonic() - start_time) < STALL_DURATION:
        block_index, buffer = random.randrange(BLOCK_COUNT * 3 // 4, BLOCK_COUNT), nbd.Buffer(
            BLOCK_SIZE
        )
        reads.append(
            (handle.aio_pread(buffer, block_index * BLOCK_SIZE), buffer, block_index, elapsed)
        )
        handle.poll(0)
        time.sleep(0.01)
    set_stall(cluster, False)
    deadline = time.monotonic() + 30
    while handle.aio_in_flight() > 0:
        handle.poll(100)
        if time.monotonic() > deadline:
            raise SetupError("reads are still pending 30 s after the stall")
    error_times = []
    for cookie, buffer, block_index, elapsed in reads:
        try:
            handle.aio_command_completed(cookie)
        except nbd.Error:
            error_times.append(round(elapsed, 2))
            continue
        if buffer.to_bytearray() != make_versioned_block(block_index):
            raise SetupError(f"block {block_index} has wrong contents")
    return error_times


def main():
    settings = {
        "journal.sync": "true",
        "rebuild.bytes_per_second": "1M",
        "store.read_cache_size": "1M",
    }
    with start_store_cluster("256M", "32M", settings) as cluster:
        mount_failing_disks(cluster)
        cluster.create_volume("volume", "128M")
        with Attachment(cluster, "volume") as handle:
            fill_blocks(handle, BLOCK_COUNT)
            wait_for_next_checkpoint(cluster)
            if not STALLS_TWO_SHELVES:
                start_rebuild(cluster, 0)
            for stall_count in range(1, 16):
                time.sleep(1.5 + random.random() / 10)
                if error_times := read_during_stall(cluster, handle):
                    print(
                        f"BUG: in stall {stall_count}, {len(error_times)} reads gave EIO, sent"
                        f" after {error_times} s"
                    )
                    return 1
    print(f"OK: no read failed in {stall_count} stalls")
    return 0


run_script(main)
