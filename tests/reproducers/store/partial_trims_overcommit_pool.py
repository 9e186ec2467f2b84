"""A full pool admits no more data than its capacity.

Most of the pool is reserved, and two other volumes fill the rest. While checkpoints are slow, a
host trims the only written sector of many blocks, and writes it again. These writes are admitted as
overwrites. The checkpoint of the trims then deallocates the blocks, another volume takes that
space, and the checkpoint of the writes allocates them again.

--control trims another sector of each block, so that no block becomes all zero.
"""
import sys

import nbd

from harness.attachment import Attachment, write_ranges
from harness.pool_disks import start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import SetupError, run_script
from harness.units import KIB, MIB

CAPACITY = 64 * MIB
RESERVED_SIZE = 44 * MIB
TRIMMED_SIZE = 8 * MIB  # One generation of the journal.
BLOCK_SIZE = 4 * KIB
SECTOR = b"d" * 512
BLOCK_OFFSETS = range(0, TRIMMED_SIZE, BLOCK_SIZE)
TRIM_OFFSET = len(SECTOR) if "--control" in sys.argv else 0
FILL_DATA = b"f" * 64 * KIB
SHELVES = [f"pair0-shelf{index}" for index in range(3)]


def fill_pool(handle, offset):
    """Write from offset until ENOSPC, and return the first unwritten offset."""
    while True:
        try:
            handle.pwrite(FILL_DATA, offset)
        except nbd.Error as error:
            if error.errno != "ENOSPC":
                raise
            return offset
        offset += len(FILL_DATA)


def write_sectors(handle):
    if not write_ranges(handle, ((offset, SECTOR) for offset in BLOCK_OFFSETS), 30)[1]:
        raise SetupError("the writes of single sectors stalled")


def main():
    with start_store_cluster(f"{CAPACITY // MIB}M", "256M") as cluster:
        cluster.create_volume("reserved", RESERVED_SIZE, options=["--reserve"])
        cluster.create_volume("trimmed", CAPACITY)
        cluster.create_volume("filler", CAPACITY)
        with Attachment(cluster, "trimmed") as trimmed, Attachment(cluster, "filler") as filler:
            write_sectors(trimmed)
            fill_offset = fill_pool(filler, 0)
            wait_for_next_checkpoint(cluster)
            cluster.run_dev("throttle", *SHELVES, "--rate", "16K")
            for offset in BLOCK_OFFSETS:
                trimmed.trim(len(SECTOR), offset + TRIM_OFFSET)
            write_sectors(trimmed)
            for offset in range(fill_offset, fill_offset + TRIMMED_SIZE, len(FILL_DATA)):
                filler.aio_pwrite(FILL_DATA, offset)
            filler.poll(500)
            cluster.run_dev("throttle", *SHELVES, "--rate", "0")
            while filler.aio_in_flight():
                filler.poll(-1)
            wait_for_next_checkpoint(cluster)
        pool = cluster.get_pool()
        excess_bytes = pool["used_bytes"] + pool["reserved_bytes"] - CAPACITY
        print(f"used and reserved space exceed the capacity by {excess_bytes} bytes")
        return int(excess_bytes > CAPACITY // 64)


run_script(main)
