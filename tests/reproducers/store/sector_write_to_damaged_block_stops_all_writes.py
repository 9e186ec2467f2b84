"""With one shelf down, the pool continues, and an unreadable block blocks no write.

One 4 KiB block of the volume `imaging` has latent damage on one disk. Another shelf goes down, and
a host overwrites one sector of that block, which is acknowledged. The checkpoint reads the rest of
the block, and waits for the shelf instead of keeping the old version as the base. Once the journal
is full, the writes of every other volume hang, and `status` reports no checkpoint_obstacle.

--control damages the block and stops the shelf too, but overwrites a sector of another block.
"""
import os
import sys
import time

from harness.attachment import Attachment, write_ranges
from harness.pool_disks import get_disk_path, start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import SetupError, run_script
from harness.units import KIB, MIB

WRITE_SIZE = 64 * KIB
WRITE_COUNT = 512


def damage_block(cluster, block):
    """Change one byte of the disk block with these contents. Return the index of its shelf."""
    for shelf_index in range(3):
        for disk_index in range(2):
            with open(get_disk_path(cluster, shelf_index, disk_index), "r+b") as disk:
                offset = disk.read().find(block)
                if offset >= 0:
                    disk.seek(offset)
                    disk.write(bytes([block[0] ^ 0xFF]))
                    return shelf_index
    raise SetupError("no data disk has the block")


def main():
    # Encryption is off only so that the script can find the block in the disk files.
    with start_store_cluster("128M", "16M",
                             {"encryption.enabled": "false", "journal.sync": "true"}) as cluster:
        cluster.create_volume("imaging", "8M")
        cluster.create_volume("database", "1M")
        contents = os.urandom(8 * MIB)
        imaging = Attachment(cluster, "imaging")
        imaging.handle.pwrite(contents, 0)
        database = Attachment(cluster, "database").handle
        wait_for_next_checkpoint(cluster)
        shelf_index = damage_block(cluster, contents[MIB:MIB + 4096])
        stopped_shelf = f"pair0-shelf{(shelf_index + 1) % 3}"
        cluster.run_dev("kill", stopped_shelf)
        time.sleep(3)
        imaging.handle.pwrite(os.urandom(512), 5 * MIB if "--control" in sys.argv else MIB)
        imaging.close()
        data = os.urandom(WRITE_SIZE)
        write_count, is_complete = write_ranges(
            database, ((index % 16 * WRITE_SIZE, data) for index in range(WRITE_COUNT)), 40
        )
        if is_complete:
            print(f"all {WRITE_COUNT} writes of the other volume completed")
            return 0
        pool = cluster.get_pool()
        print(cluster.run("status").stdout)
        print(
            f"BUG: writes of another volume hang for 40 s after {write_count} of {WRITE_COUNT}; the"
            f" pool is {pool['state']}, checkpoint_obstacle is {pool['checkpoint_obstacle']!r}"
        )
        return 1


run_script(main)
