"""With one shelf down, a pool can be overwritten for ever, and failing checkpoints are reported.

One 4 KiB block of a 4+2 pool is latently corrupt, and another shelf is down. A host overwrites
other blocks, and reads nothing. Garbage collection reaches the corrupt block's segment.

Expected: the block stays where it is (docs/store.md, "Damage beyond parity"), and writes go on.
With the bug the checkpoint waits for the shelf, all writes hang, and `status` names no obstacle.
--control leaves the corruption out.
"""
import random
import struct

from disk_support import (BLOCK_SIZE, IS_CONTROL, MIB, Cluster, fill_volume, make_block,
                          replace_cell, run_script, write_ranges)

BLOCK_COUNT = 48 * MIB // BLOCK_SIZE
STALL_TIMEOUT = 25


def main():
    with Cluster("64M", "16M", {"journal.sync": "true"}) as cluster:
        cluster.create_volume("volume", "48M")
        with cluster.attach("volume") as handle:
            fill_volume(handle, BLOCK_COUNT)
            cluster.wait_for_checkpoint()
            header = next(
                header
                for header in cluster.list_stripe_headers()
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
                (index * BLOCK_SIZE, make_block(index))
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
