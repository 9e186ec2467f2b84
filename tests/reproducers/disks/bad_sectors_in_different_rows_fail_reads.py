"""Reads fail only beyond parity, that is, if a row has more damaged columns than parity.

Three data disks of a 4+2 pool each have one unreadable sector, in three different rows of one
stripe. Each row therefore has one damaged column. A read of 256 KiB fails with EIO, because one
read error discards a column for all rows of the request.

--control uses two disks.
"""

import os

import nbd

from harness.attachment import Attachment, write_bytes
from harness.cluster import POOL, SHELVES
from harness.faulty_shelves import mount_faulty_shelves
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.units import MIB

BLOCK_SIZE = 4096
REQUEST_SIZE = 256 * 1024


def find_block(cluster, block):
    """Return the offset of block in the data disk that holds it."""
    for path in cluster.directory.parent.glob(f"*-shelf?/{POOL}-data?.disk"):
        offset = path.read_bytes().find(block)
        if offset >= 0:
            return offset
    raise LookupError("no data disk holds the block")


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, pool_size="32M", journal_size="32M",
                        settings={"encryption.enabled": "false", "store.read_cache_size": "0"})
        contents = os.urandom(4 * MIB)
        cluster.create_volume("records", len(contents))
        gateway = Attachment(cluster, "records")
        write_bytes(gateway.handle, contents)
        cluster.wait_for_checkpoint()
        with mount_faulty_shelves(cluster, SHELVES) as set_faults:
            row_offset = find_block(cluster, contents[4 * BLOCK_SIZE:5 * BLOCK_SIZE])
            for index, shelf in enumerate(SHELVES[:2] if IS_CONTROL else SHELVES):
                set_faults(
                    shelf, [["read", f"/{POOL}-data0.disk", row_offset + index * BLOCK_SIZE, 512]]
                )
            failed_offsets = []
            for offset in range(0, len(contents), REQUEST_SIZE):
                try:
                    if (
                        gateway.handle.pread(REQUEST_SIZE, offset)
                        != contents[offset:offset + REQUEST_SIZE]
                    ):
                        return True, f"wrong data at offset {offset}"
                except nbd.Error:
                    failed_offsets.append(offset)
            are_blocks_readable = all(
                gateway.handle.pread(BLOCK_SIZE, offset) == contents[offset:offset + BLOCK_SIZE]
                for offset in range(0, MIB, BLOCK_SIZE)
            )
        return (
            bool(failed_offsets),
            (
                f"256 KiB reads with EIO at offsets {failed_offsets}; "
                f"4 KiB reads succeed: {are_blocks_readable}"
            ),
        )


run_script(check_case)
