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

from disk_support import (BLOCK_SIZE, IS_CONTROL, MIB, POOL, Cluster, SetupError, fill_volume,
                          replace_cell, run_script, verify_volume, wait_until, write_blocks)

BLOCK_COUNT = 32 * MIB // BLOCK_SIZE


def has_no_losses(cluster):
    return "unreadable" not in cluster.run("loss", "list", check=False).stdout


def main():
    with Cluster("256M", "32M", {"journal.sync": "true"}) as cluster:
        cluster.create_volume("volume", "32M")
        with cluster.attach("volume") as handle:
            fill_volume(handle, BLOCK_COUNT)
            cluster.wait_for_checkpoint()
            header = next(
                header
                for header in cluster.list_stripe_headers()
                if len(header.tags) == 203 and header.tags[0][0] == 1
            )
            replace_cell(header.path, header.offset + (BLOCK_SIZE if IS_CONTROL else 0))
            cluster.replace_shelf((header.shelf_index + 1) % 3)

            rewritten_indexes, wrong_indexes = verify_volume(handle, BLOCK_COUNT)
            print(f"after the first replacement, {len(rewritten_indexes)} blocks are unreadable")
            write_blocks(handle, rewritten_indexes, version=1)
            wait_until(lambda: has_no_losses(cluster), "`loss list` is empty")
            cluster.run("disk", "scrub", POOL)
            time.sleep(15)  # Longer than the scrub, and than the retry of a blocked segment.
            def get_version(index): return int(index in rewritten_indexes)
            if wrong_indexes or verify_volume(handle, BLOCK_COUNT, get_version) != ([], []):
                raise SetupError("the volume is not intact before the second replacement")
            cluster.wait_for_redundancy()
            pool = cluster.get_pool()
            print({key: pool.get(key) for key in ("degraded_bytes", "unprotected_bytes")})
            print("notes of status:", cluster.run("status").stdout.split("\n\n")[2:])

            cluster.replace_shelf((header.shelf_index + 2) % 3)
            # A planned takeover empties the read cache.
            cluster.run("takeover", "pair0-a")
            unreadable_indexes, wrong_indexes = verify_volume(handle, BLOCK_COUNT, get_version)
    has_bug = bool(unreadable_indexes or wrong_indexes)
    print(
        f"{'BUG' if has_bug else 'OK'}: {len(unreadable_indexes)} blocks give EIO and"
        f" {len(wrong_indexes)} have wrong contents after the replacement of one shelf of a pool"
        " with degraded_bytes 0"
    )
    return int(has_bug)


run_script(main)
