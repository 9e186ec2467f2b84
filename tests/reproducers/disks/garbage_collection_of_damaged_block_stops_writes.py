"""With one shelf down, a pool can be overwritten for ever, and failing checkpoints are reported.

One 4 KiB block of a 4+2 pool is latently corrupt, and another shelf is down. A host overwrites
other blocks, and reads nothing. Garbage collection reaches the corrupt block's segment.

Expected: the block stays where it is (docs/store.md, "Damage beyond parity"), and writes go on.
With the bug the checkpoint waits for the shelf, all writes hang, and `status` names no obstacle.
--control leaves the corruption out.
"""
import random
import struct

from harness.attachment import Attachment, fill_blocks, make_versioned_block, write_ranges
from harness.pool_disks import (list_stripe_headers, replace_cell, start_store_cluster,
                                wait_for_next_checkpoint)
from harness.reproducer import IS_CONTROL, run_script
from harness.units import BLOCK_SIZE, MIB

BLOCK_COUNT = 48 * MIB // BLOCK_SIZE
STALL_TIMEOUT = 25


def main():
    with start_store_cluster("64M", "16M", {"journal.sync": "true"}) as cluster:
        cluster.create_volume("volume", "48M")
        with Attachment(cluster, "volume") as handle:
            fill_blocks(handle, BLOCK_COUNT)
            wait_for_next_checkpoint(cluster)
            header = next(
                header
                for header in list_stripe_headers(cluster)
                if len(header.tags) > 100 and header.tags[0][0] == 1
            )
            # Cell 4 is below the header. Its tag is its key in the location tree.
            original = replace_cell(header.path, header.offset + BLOCK_SIZE)
            if IS_CONTROL:
                replace_cell(header.path, header.offset + BLOCK_SIZE, original)
            _, _, chunk_index, key_index = struct.unpack("<4I", header.tags[3])
            corrupt_index = chunk_index * 64 + key_index % 64
            shelf = f"pair0-shelf{(header.shelf_index + 1) % 3}"
            cluster.run_dev("kill", shelf)

            other_indexes = [index for index in range(BLOCK_COUNT) if index != corrupt_index]
            generator = random.Random(1)
            ranges = (
                (index * BLOCK_SIZE, make_versioned_block(index))
                for _ in range(4)
                for index in generator.sample(other_indexes, len(other_indexes))
            )
            write_count, is_complete = write_ranges(handle, ranges, STALL_TIMEOUT)
            obstacle = cluster.get_pool().get("checkpoint_obstacle")
            cluster.run_dev("start", shelf)  # Otherwise the controllers take a minute to stop.
    if is_complete:
        print(f"OK: {write_count} overwrites completed with {shelf} down")
        return 0
    print(
        f"BUG: after {write_count} overwrites, no write completed for {STALL_TIMEOUT} s; "
        f"checkpoint_obstacle is {obstacle!r}"
    )
    return 1


run_script(main)
