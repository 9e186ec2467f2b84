"""One corrupt sector and the loss of one shelf lose at most the three blocks of that sector's row.

A page of the location tree of a 4+2 pool is latently corrupt, and another shelf returns with an
empty directory. The page has one copy, so every block below it gives EIO, although it is intact.

--control corrupts a data block instead.
"""
import shutil

from harness.attachment import Attachment, fill_blocks, verify_blocks
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.pool_disks import (list_stripe_headers, replace_cell, start_store_cluster,
                                wait_for_next_checkpoint)
from harness.reproducer import IS_CONTROL, SetupError, run_script
from harness.units import BLOCK_SIZE, MIB

BLOCK_COUNT = 16 * MIB // BLOCK_SIZE
DATA_KIND, LOCATION_PAGE_KIND = 1, 3
DATA_COLUMN_COUNTS = (3, 4)  # Of metadata segments from feature level 4, and of all others.
MAX_LOST_BLOCK_COUNT = 3
ATTEMPT_COUNT = 5


def find_last_row(cluster, kind):
    """Return (header, file offset) of the newest row whose cells all have kind, or None.

    The offset is that of the row's cell in the header's column. Tag i describes cell i + 1.
    """
    for header in reversed(list_stripe_headers(cluster)):
        for row in range((len(header.tags) + 1) // max(DATA_COLUMN_COUNTS) - 1, 0, -1):
            tags = [tag for count in DATA_COLUMN_COUNTS
                    for tag in header.tags[row * count - 1:][:count]]
            if all(tag[0] == kind for tag in tags):
                return header, header.offset + row * BLOCK_SIZE
    return None


def main():
    with start_store_cluster("256M", "64M", STALL_TOLERANT_SETTINGS) as cluster:
        cluster.create_volume("volume", "16M")
        with Attachment(cluster, "volume") as handle:
            for _ in range(ATTEMPT_COUNT):
                fill_blocks(handle, BLOCK_COUNT)
                wait_for_next_checkpoint(cluster)
                if row := find_last_row(cluster, DATA_KIND if IS_CONTROL else LOCATION_PAGE_KIND):
                    break
            else:
                raise SetupError(f"no row of map pages after {ATTEMPT_COUNT} passes")
        header, offset = row
        lost_shelf = f"pair0-shelf{(header.shelf_index + 1) % 3}"
        replace_cell(header.path, offset)
        cluster.run_dev("kill", lost_shelf)
        shutil.rmtree(f"{cluster.directory}/{lost_shelf}")
        cluster.run_dev("start", lost_shelf)
        # A planned takeover empties the page cache.
        cluster.wait_for_pool(60, takeover_possible=True)
        cluster.run("takeover", "pair0-a")
        with Attachment(cluster, "volume", "--read-only") as handle:
            unreadable_indexes, wrong_indexes = verify_blocks(handle, BLOCK_COUNT)
    has_bug = len(unreadable_indexes) > MAX_LOST_BLOCK_COUNT or bool(wrong_indexes)
    print(f"{'BUG' if has_bug else 'OK'}: {len(unreadable_indexes)} blocks give EIO, and "
          f"{len(wrong_indexes)} have wrong contents")
    return int(has_bug)


run_script(main)
