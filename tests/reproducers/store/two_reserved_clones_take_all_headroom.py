# Extended: it fills a pool in real time, and a simulation covers the bug.
"""Overwrites succeed in a full pool while compression saves less than 1/8 of the capacity.

A compressed volume and its clone are both reserved. The pool then keeps no headroom for a third,
thin, compressed volume. When the pool is full, overwrites of that volume's own blocks with less
compressible data fail with ENOSPC, although compression saves only 5% of the capacity, and
`headroom_low` never warns.

--control reserves only the original volume.
"""
import os

import nbd

from harness.attachment import Attachment, write_bytes
from harness.pool_disks import wait_for_next_checkpoint
from harness.reproducer import IS_CONTROL, SetupError, run_script, start_cluster
from harness.units import BLOCK_SIZE, KIB, MIB

CAPACITY = 256 * MIB
RESERVED_SIZE = 8 * MIB
THIN_SIZE = 12 * MIB
WRITE_SIZE = 256 * KIB


def make_compressible_data(size):
    """Return blocks that LZ4 compresses to about half."""
    return b"".join(os.urandom(2000).ljust(BLOCK_SIZE, b"\0") for _ in range(size // BLOCK_SIZE))


def write_random_data(handle, begin_offset, end_offset):
    """Return the offset of the first write that gets ENOSPC, or end_offset."""
    for offset in range(begin_offset, end_offset, WRITE_SIZE):
        try:
            handle.pwrite(os.urandom(WRITE_SIZE), offset)
        except nbd.Error as error:
            if error.errno != "ENOSPC":
                raise
            return offset
    return end_offset


def main():
    with start_cluster(pool_size=CAPACITY, journal_size="64M") as cluster:
        cluster.compression = None
        original = Attachment(cluster, cluster.create_volume("original", RESERVED_SIZE)).handle
        write_bytes(original, make_compressible_data(RESERVED_SIZE))
        cluster.run("volume", "clone", "clone", "--from", "original")
        for handle in (original, Attachment(cluster, "clone").handle):
            write_bytes(handle, make_compressible_data(RESERVED_SIZE))
        for name in ("original",) if IS_CONTROL else ("original", "clone"):
            cluster.run("volume", "reserve", name)
        thin = Attachment(cluster, cluster.create_volume("thin", THIN_SIZE)).handle
        write_bytes(thin, make_compressible_data(THIN_SIZE))
        wait_for_next_checkpoint(cluster)

        filler = Attachment(cluster, cluster.create_volume("filler", CAPACITY)).handle
        write_random_data(filler, 0, CAPACITY)
        wait_for_next_checkpoint(cluster)
        pool = cluster.get_pool()
        saved_bytes = pool["logical_bytes"] - pool["used_bytes"]
        if not pool["full"] or saved_bytes >= CAPACITY // 8:
            raise SetupError(f"full is {pool['full']}, and compression saves {saved_bytes} bytes")
        print(f"compression saves {saved_bytes} bytes; headroom_bytes={pool['headroom_bytes']}")

        end_offset = THIN_SIZE
        for offset in range(0, THIN_SIZE, MIB):
            if (written_end := write_random_data(thin, offset, offset + MIB)) < offset + MIB:
                end_offset = written_end
                break
            cluster.wait_for_checkpoint()
        return (end_offset < THIN_SIZE,
                f"{end_offset} of {THIN_SIZE} bytes could be overwritten; "
                f"headroom_low={cluster.get_pool()['headroom_low']}")


run_script(main)
