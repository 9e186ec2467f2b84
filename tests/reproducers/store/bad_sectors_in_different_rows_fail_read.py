"""A read fails only if a row has more damaged columns than parity.

Three disks of a 4+2 pool have one unreadable sector each, in three different rows, so each row has
one damaged column and two parity columns. A 256 KiB read over those rows gets EIO. The store reads
all rows of a column in one request, and counts the column as unreadable in all of them.

--control corrupts the same three sectors instead, so that their reads return wrong bytes.
"""
import os
import sys

import nbd

from harness.attachment import Attachment
from harness.failing_data_disks import mount_failing_disks
from harness.pool_disks import start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import SetupError, run_script
from harness.units import KIB, MIB

BLOCK_SIZE = 4096
READ_OFFSET, READ_SIZE = MIB, 256 * KIB


def locate_block(disks, block):
    """Return the name of the disk that has the block, and its offset there."""
    for name, contents in disks.items():
        if (offset := contents.find(block)) >= 0:
            return name, offset
    raise SetupError("no data disk has the block")


def main():
    # Encryption is off only so that the script can find the blocks in the disk files.
    with start_store_cluster(
        "512M",
        "256M",
        {
            "encryption.enabled": "false",
            "watchdog.hang_timeout": "5s",
            "detection.peer_timeout": "5s",
        },
    ) as cluster:
        mount_failing_disks(cluster)
        cluster.create_volume("database", "4M")
        contents = os.urandom(4 * MIB)
        handle = Attachment(cluster, "database").handle
        handle.pwrite(contents, 0)
        wait_for_next_checkpoint(cluster)
        disks = {}
        for name in (f"{shelf}-{disk}" for shelf in range(3) for disk in range(2)):
            with open(f"{cluster.directory}/backing/{name}", "rb") as disk:
                disks[name] = disk.read(32 * MIB)
        name, first_offset = locate_block(
            disks, contents[READ_OFFSET + READ_SIZE // 2:][:BLOCK_SIZE]
        )
        names = [name] + [other for other in disks if other != name][:2]
        for index, name in enumerate(names):
            path, offset = f"{cluster.directory}/backing/{name}", first_offset + index * BLOCK_SIZE
            print(f"damaging disk {name} in row {offset // BLOCK_SIZE}")
            if "--control" in sys.argv:
                with open(path, "r+b") as disk:
                    disk.seek(offset)
                    disk.write(os.urandom(BLOCK_SIZE))
            else:
                with open(path + ".bad", "w") as marker:
                    marker.write(str(offset))
        try:
            data = handle.pread(READ_SIZE, READ_OFFSET)
        except nbd.Error as error:
            print(f"BUG: the read failed, although no row has two damaged columns: {error}")
            return 1
        if data != contents[READ_OFFSET:READ_OFFSET + READ_SIZE]:
            print("BUG: the read returned wrong data")
            return 1
        print("the read returned the written data")
        return 0


run_script(main)
