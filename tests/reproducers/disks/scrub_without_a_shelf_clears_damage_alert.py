"""PairstoreDataDamaged and the note of `status` report rows that parity cannot repair.

A scrub finds a row that is damaged on three disks. A shelf is stopped, a second scrub runs, and the
shelf is started again. The row is as damaged as before.

Expected: the damage is still reported. With the bug, the second scrub skips each row that it cannot
decode, counts as completed, and resets the count of lost rows. --control leaves the shelf running.
"""
import time

from harness.attachment import Attachment, fill_blocks, verify_blocks
from harness.cluster import POOL
from harness.pool_disks import (get_disk_path, list_stripe_headers, replace_cell,
                                start_store_cluster, wait_for_next_checkpoint)
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, SetupError, run_script
from harness.units import BLOCK_SIZE, MIB
from harness.waiting import wait_until

BLOCK_COUNT = 8 * MIB // BLOCK_SIZE


def has_damage_note(cluster):
    return "The last scrub could not repair" in cluster.run("status").stdout


def main():
    with start_store_cluster("256M", "32M", {"journal.sync": "true"}) as cluster:
        cluster.create_volume("volume", "8M")
        with Attachment(cluster, "volume") as handle:
            fill_blocks(handle, BLOCK_COUNT)
            wait_for_next_checkpoint(cluster)
            header = next(
                header
                for header in list_stripe_headers(cluster)
                if len(header.tags) == 203 and header.tags[0][0] == 1
            )
            # Each disk has allocated the same extents, so a row has one offset on all of them.
            for path in [header.path] + [
                get_disk_path(cluster, (header.shelf_index + 1) % 3, disk_index)
                for disk_index in range(2)
            ]:
                replace_cell(path, header.offset + BLOCK_SIZE)
            cluster.run("disk", "scrub", POOL)
            wait_until(lambda: has_damage_note(cluster), "the first scrub reports the row")
            time.sleep(2)

            shelf = f"pair0-shelf{(header.shelf_index + 2) % 3}"
            if not IS_CONTROL:
                cluster.run_dev("kill", shelf)
                time.sleep(1)
            cluster.run("disk", "scrub", POOL)
            time.sleep(8)
            if not IS_CONTROL:
                cluster.run_dev("start", shelf)
            wait_for_repair(cluster)
            is_reported = has_damage_note(cluster)
            unreadable_indexes, _ = verify_blocks(handle, BLOCK_COUNT)
    if not unreadable_indexes:
        raise SetupError("the damaged row is readable")
    print(
        f"{'OK' if is_reported else 'BUG'}: {len(unreadable_indexes)} blocks are unreadable, and"
        f" the scrub's note is {'present' if is_reported else 'gone'}"
    )
    return int(not is_reported)


run_script(main)
