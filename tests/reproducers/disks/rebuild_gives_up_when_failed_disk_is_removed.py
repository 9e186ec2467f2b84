"""`disk replace` needs --accept-data-loss if the data cannot be rebuilt, and an empty file is not
written while data depends on the original.

An operator runs `disk fail` for a disk of a 4+2 pool. Another shelf then restarts without its file
system, so it creates empty files. The operator goes on as in docs/disks.md: moves the failed disk's
file away and runs `disk replace`.

Expected: the pool waits for one of the three original files, and `disk replace` is refused. With
the bug, the rebuild of the empty files relies on the failed disk. Without that disk it skips every
row and marks it valid, so `disk replace` succeeds, every disk is online and degraded_bytes is 0.
--control leaves `disk fail` out.
"""
import os
import time

from harness.attachment import Attachment, fill_blocks, verify_blocks
from harness.cluster import POOL
from harness.pool_disks import get_disk_path, start_store_cluster, wait_for_next_checkpoint
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, run_script
from harness.units import BLOCK_SIZE, MIB

BLOCK_COUNT = 32 * MIB // BLOCK_SIZE
DISK = f"pair0-shelf0/{POOL}-data0"


def list_disk_states(cluster):
    return [
        disk["state"] for disk in cluster.run_json("disk", "list")["disks"] if POOL in disk["name"]
    ]


def main():
    with start_store_cluster(
        "256M", "32M", {"journal.sync": "true", "rebuild.bytes_per_second": "4M"}
    ) as cluster:
        cluster.create_volume("volume", "32M")
        with Attachment(cluster, "volume") as handle:
            fill_blocks(handle, BLOCK_COUNT)
            wait_for_next_checkpoint(cluster)
            if not IS_CONTROL:
                cluster.run("disk", "fail", DISK)
                wait_for_next_checkpoint(cluster)

            shelf_directory = f"{cluster.directory}/pair0-shelf1"
            cluster.run_dev("kill", "pair0-shelf1")
            os.rename(shelf_directory, shelf_directory + ".unmounted")
            os.mkdir(shelf_directory)
            cluster.run_dev("start", "pair0-shelf1")
            time.sleep(1)
            print("after the restart:", list_disk_states(cluster))

            os.unlink(get_disk_path(cluster, 0, 0))  # What `mv` to another file system does.
            time.sleep(15)
            print("without the file:", list_disk_states(cluster))
            result = cluster.run("disk", "replace", DISK, expected_status=None)
            if result.returncode != 0:
                print(f"OK: `disk replace` is refused: {result.stderr.strip()}")
                return 0
            wait_for_repair(cluster)
            print("after `disk replace`:", list_disk_states(cluster))
            unreadable_indexes, wrong_indexes = verify_blocks(handle, BLOCK_COUNT)
    has_bug = bool(unreadable_indexes or wrong_indexes)
    print(
        f"{'BUG' if has_bug else 'OK'}: `disk replace` succeeded without --accept-data-loss, and"
        f" degraded_bytes is 0; {len(unreadable_indexes)} of {BLOCK_COUNT} blocks give EIO and"
        f" {len(wrong_indexes)} are wrong"
    )
    return int(has_bug)


run_script(main)
