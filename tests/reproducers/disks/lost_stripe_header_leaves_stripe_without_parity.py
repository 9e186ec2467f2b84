"""After a rebuild, with degraded_bytes 0, data survives the loss of a shelf.

One 4 KiB sector, which holds a stripe header, is latently corrupt when a shelf of a 4+2 pool is
replaced. The blocks of that row on the old shelf are lost (at most two), and `loss list` names
them. The host overwrites them. Once every disk is online, degraded_bytes is 0 and `loss list` is
empty, the third shelf is replaced.

Expected: every block is readable. With the bug, the other 50 rows of the stripe were never rebuilt,
although each had four intact columns. --control corrupts a data block of that stripe instead of its
header.
"""
import time

from harness.attachment import Attachment, fill_blocks, verify_blocks, write_blocks
from harness.cluster import POOL
from harness.pool_disks import (list_stripe_headers, replace_cell, replace_shelf,
                                start_store_cluster, wait_for_next_checkpoint)
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, SetupError, run_script
from harness.units import BLOCK_SIZE, MIB
from harness.waiting import wait_until

BLOCK_COUNT = 32 * MIB // BLOCK_SIZE


def has_no_losses(cluster):
    return "unreadable" not in cluster.run("loss", "list", expected_status=None).stdout


def main():
    with start_store_cluster("256M", "32M", {"journal.sync": "true"}) as cluster:
        cluster.create_volume("volume", "32M")
        with Attachment(cluster, "volume") as handle:
            fill_blocks(handle, BLOCK_COUNT)
            wait_for_next_checkpoint(cluster)
            header = next(
                header
                for header in list_stripe_headers(cluster)
                if len(header.tags) == 203 and header.tags[0][0] == 1
            )
            replace_cell(header.path, header.offset + (BLOCK_SIZE if IS_CONTROL else 0))
            replace_shelf(cluster, (header.shelf_index + 1) % 3)

            rewritten_indexes, wrong_indexes = verify_blocks(handle, BLOCK_COUNT)
            print(f"after the first replacement, {len(rewritten_indexes)} blocks are unreadable")
            write_blocks(handle, rewritten_indexes, version=1)
            wait_until(lambda: has_no_losses(cluster), "`loss list` is empty")
            cluster.run("disk", "scrub", POOL)
            time.sleep(15)  # Longer than the scrub, and than the retry of a blocked segment.
            def get_version(index): return int(index in rewritten_indexes)
            if wrong_indexes or verify_blocks(handle, BLOCK_COUNT, get_version) != ([], []):
                raise SetupError("the volume is not intact before the second replacement")
            wait_for_repair(cluster)
            pool = cluster.get_pool()
            print({key: pool.get(key) for key in ("degraded_bytes", "unprotected_bytes")})
            print("notes of status:", cluster.run("status").stdout.split("\n\n")[2:])

            replace_shelf(cluster, (header.shelf_index + 2) % 3)
            # A planned takeover empties the read cache.
            cluster.run("takeover", "pair0-a")
            unreadable_indexes, wrong_indexes = verify_blocks(handle, BLOCK_COUNT, get_version)
    has_bug = bool(unreadable_indexes or wrong_indexes)
    print(
        f"{'BUG' if has_bug else 'OK'}: {len(unreadable_indexes)} blocks give EIO and"
        f" {len(wrong_indexes)} have wrong contents after the replacement of one shelf of a pool"
        " with degraded_bytes 0"
    )
    return int(has_bug)


run_script(main)
