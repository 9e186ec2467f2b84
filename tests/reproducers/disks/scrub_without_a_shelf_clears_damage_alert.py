"""PairstoreDataDamaged and the note of `status` report rows that parity cannot repair.

A scrub finds a row that is damaged on three disks. A shelf is stopped, a second scrub runs, and the
shelf is started again. The row is as damaged as before.

Expected: the damage is still reported. With the bug, the second scrub skips each row that it cannot
decode, counts as completed, and resets the count of lost rows. --control leaves the shelf running.
"""
import time

from disk_support import (BLOCK_SIZE, IS_CONTROL, MIB, POOL, Cluster, SetupError, fill_volume,
                          replace_cell, run_script, verify_volume, wait_until)

BLOCK_COUNT = 8 * MIB // BLOCK_SIZE


def has_damage_note(cluster):
    return "The last scrub could not repair" in cluster.run("status").stdout


def main():
    with Cluster("256M", "32M", {"journal.sync": "true"}) as cluster:
        cluster.create_volume("volume", "8M")
        with cluster.attach("volume") as handle:
            fill_volume(handle, BLOCK_COUNT)
            cluster.wait_for_checkpoint()
            header = next(
                header
                for header in cluster.list_stripe_headers()
                if len(header.tags) == 203 and header.tags[0][0] == 1
            )
            # Each disk has allocated the same extents, so a row has one offset on all of them.
            for path in [header.path] + [
                cluster.get_disk_path((header.shelf_index + 1) % 3, disk_index)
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
            cluster.wait_for_redundancy()
            is_reported = has_damage_note(cluster)
            unreadable_indexes, _ = verify_volume(handle, BLOCK_COUNT)
    if not unreadable_indexes:
        raise SetupError("the damaged row is readable")
    print(
        f"{'OK' if is_reported else 'BUG'}: {len(unreadable_indexes)} blocks are unreadable, and"
        f" the scrub's note is {'present' if is_reported else 'gone'}"
    )
    return int(not is_reported)


run_script(main)
