"""A failed read discards nothing, and reads succeed again if the disks return.

One row that holds a stripe header is damaged on three disks of a 4+2 pool, so one block of the
volume is unreadable. A scrub finds the row, and garbage collection moves the segment's readable
blocks at 10 MiB/s. Then the original bytes are put back, as docs/runbook.md ("Lost data") advises.

Expected: every block is readable. With the bug, the segment is freed with all 203 blocks of that
stripe in it. That is a race, so the script damages up to four segments, one after the other.
--control damages the row on two disks.
"""
import os
import time

from harness.attachment import Attachment, fill_blocks, verify_blocks
from harness.cluster import POOL
from harness.pool_disks import (get_disk_path, list_stripe_headers, replace_cell,
                                start_store_cluster, wait_for_next_checkpoint)
from harness.reproducer import IS_CONTROL, run_script
from harness.units import BLOCK_SIZE, MIB

BLOCK_COUNT = 128 * MIB // BLOCK_SIZE


def read_cell(path, offset):
    with open(path, "rb") as file:
        return os.pread(file.fileno(), BLOCK_SIZE, offset)


def main():
    with start_store_cluster("1G", "64M", {"journal.sync": "true"}) as cluster:
        cluster.create_volume("volume", "128M")
        with Attachment(cluster, "volume") as handle:
            fill_blocks(handle, BLOCK_COUNT)
            wait_for_next_checkpoint(cluster)
            first_headers = {}
            for header in list_stripe_headers(cluster):
                if (
                    len(header.tags) == 203 and header.tags[0][0] == 1
                ):  # A full stripe of host data.
                    first_headers.setdefault(header.segment_id, header)
            cluster.run_dev(
                "throttle", "pair0-shelf0", "pair0-shelf1", "pair0-shelf2", "--rate", "10M"
            )
            for header in list(first_headers.values())[:4]:
                # Each disk has allocated the same extents, so a row has one offset on all of them.
                other_shelf_index = (header.shelf_index + 1) % 3
                paths = [header.path] + [
                    get_disk_path(cluster, other_shelf_index, disk_index)
                    for disk_index in range(1 if IS_CONTROL else 2)
                ]
                damage = os.urandom(BLOCK_SIZE)
                originals = {path: replace_cell(path, header.offset, damage) for path in paths}
                cluster.run("disk", "scrub", POOL)
                time.sleep(8)
                for path, original in originals.items():
                    if read_cell(path, header.offset) == damage:
                        replace_cell(path, header.offset, original)
                time.sleep(1)
                unreadable_indexes, wrong_indexes = verify_blocks(handle, BLOCK_COUNT)
                print(f"segment {header.segment_id}: {len(unreadable_indexes)} unreadable blocks")
                if unreadable_indexes or wrong_indexes:
                    break
        if not unreadable_indexes and not wrong_indexes:
            print("OK: every block is readable after the original bytes were put back")
            return 0
        wait_for_next_checkpoint(cluster)
        cluster.run_dev("down")
        print("\n".join(cluster.run("check", POOL, expected_status=None).stdout.splitlines()[:2]))
        print(
            f"BUG: {len(unreadable_indexes)} blocks give EIO and {len(wrong_indexes)} have wrong"
            " contents after the original bytes of one row were put back"
        )
        return 1


run_script(main)
