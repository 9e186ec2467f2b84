"""One corrupt sector of unchanged metadata and the loss of one shelf lose the whole pool.

A 4+2 pool has 400 volumes. One 4 KiB sector of its volume catalog is latently corrupt on one disk.
Hosts go on writing, and the checkpoints neither read that part of the catalog nor write it again.
Then all nodes of the pair crash, and another shelf returns with an empty directory.

Expected: the pool returns. With the bug it stays offline for good, although all host data is
intact.
--control leaves the corruption out.
"""
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from harness.attachment import Attachment, fill_blocks, verify_blocks, write_blocks
from harness.pool_disks import (list_stripe_headers, replace_cell, start_store_cluster,
                                wait_for_next_checkpoint)
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, SetupError, run_script
from harness.units import BLOCK_SIZE, MIB

BLOCK_COUNT = 4 * MIB // BLOCK_SIZE
BLOB_KIND = 2
NODES = ("pair0-a", "pair0-b", "pair0-shelf0", "pair0-shelf1", "pair0-shelf2")


def main():
    with start_store_cluster("256M", "32M", {"journal.sync": "true"}) as cluster:
        cluster.create_volume("volume", "4M")
        with ThreadPoolExecutor(4) as executor:
            list(
                executor.map(
                    lambda index: cluster.create_volume(f"{index:04}-{'x' * 55}", "1M"), range(400)
                )
            )
        # An owner's first checkpoint writes all metadata, so the current copy is easy to find.
        cluster.run("takeover", "pair0-a")
        wait_for_repair(cluster)
        with Attachment(cluster, "volume") as handle:
            fill_blocks(handle, BLOCK_COUNT)
            wait_for_next_checkpoint(cluster)
            header = [
                header
                for header in list_stripe_headers(cluster)
                if sum(tag[0] == BLOB_KIND for tag in header.tags) >= 8
            ][-1]
            # The header's column holds the first cell of each row. A row has 3 cells from feature
            # level 4, and 4 before.
            row_index = next(
                row
                for row in range(1, (len(header.tags) + 1) // 4)
                if all(header.tags[row * count - 1][0] == BLOB_KIND for count in (3, 4))
            )
            offset = header.offset + row_index * BLOCK_SIZE
            if not IS_CONTROL and b"xxxxxxxx" not in replace_cell(header.path, offset):
                raise SetupError(
                    f"offset {offset} of {header.path} does not hold the volume catalog"
                )
            for version in range(1, 4):
                write_blocks(handle, range(16), version)
                wait_for_next_checkpoint(cluster)

        lost_shelf = f"pair0-shelf{(header.shelf_index + 1) % 3}"
        cluster.run_dev("kill", *NODES)
        shutil.rmtree(f"{cluster.directory}/{lost_shelf}")
        os.mkdir(f"{cluster.directory}/{lost_shelf}")
        cluster.run_dev("start", *NODES, expected_status=None)
        try:
            cluster.wait_for_pool(20, state="online")
        except (AssertionError, TimeoutError):
            print(cluster.run("status").stdout)
            for controller in NODES[:2]:
                result = cluster.run("takeover", controller, "--accept-data-loss",
                                     expected_status=None)
                print(f"`takeover {controller} --accept-data-loss` exits with {result.returncode}")
            if cluster.get_pool()["state"] != "online":
                print(
                    "BUG: the pool stays offline after one corrupt sector and the loss of one shelf"
                )
                return 1
        with Attachment(cluster, "volume") as handle:
            unreadable_indexes, wrong_indexes = verify_blocks(
                handle, BLOCK_COUNT, lambda index: 3 * (index < 16)
            )
    has_bug = bool(unreadable_indexes or wrong_indexes)
    print(
        f"{'BUG' if has_bug else 'OK'}: the pool is online, with"
        f" {len(unreadable_indexes)} unreadable and {len(wrong_indexes)} wrong blocks"
    )
    return int(has_bug)


run_script(main)
