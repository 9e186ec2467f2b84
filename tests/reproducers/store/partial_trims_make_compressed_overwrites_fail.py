# Extended: it fills a pool in real time, and a simulation covers the bug.
"""Overwrites succeed in a full pool while compression saves less than 1/8 of the capacity.

In a full pool, a host trims single sectors of blocks that a snapshot shares, which may exceed the
capacity by 1/64. From then on, every overwrite of another volume fails with ENOSPC, although that
volume shares no block, compression saves it only 0.4% of the capacity, and the new data equals the
old. The volume is compressed, which is the default.

--control trims whole blocks.
"""
import os

import nbd

from harness.attachment import Attachment, write_bytes
from harness.pool_disks import wait_for_next_checkpoint
from harness.reproducer import IS_CONTROL, SetupError, run_script, start_cluster
from harness.units import BLOCK_SIZE, KIB, MIB

CAPACITY = 128 * MIB
SHARED_SIZE = 8 * MIB
TRIM_SIZE = BLOCK_SIZE if IS_CONTROL else 512
PAGE_SIZE = 8 * KIB
# The first MiB compresses to about half, and the rest not at all.
CONTENTS = (b"".join(os.urandom(2000).ljust(BLOCK_SIZE, b"\0") for _ in range(MIB // BLOCK_SIZE))
            + os.urandom(15 * MIB))


def has_space(request, *arguments):
    """Call request, and return False after ENOSPC."""
    try:
        request(*arguments)
    except nbd.Error as error:
        if error.errno != "ENOSPC":
            raise
        return False
    return True


def main():
    with start_cluster(pool_size=CAPACITY, journal_size="64M") as cluster:
        cluster.compression = None
        database, trimmed, filler = (
            Attachment(cluster, cluster.create_volume(name, CAPACITY)).handle
            for name in ("database", "trimmed", "filler"))
        write_bytes(database, CONTENTS)
        write_bytes(trimmed, os.urandom(SHARED_SIZE))
        cluster.run("snapshot", "create", "trimmed@hourly")
        offset = 0
        while has_space(filler.pwrite, os.urandom(64 * KIB), offset):
            offset += 64 * KIB
        for offset in range(0, SHARED_SIZE, BLOCK_SIZE):
            if not has_space(trimmed.trim, TRIM_SIZE, offset):
                break
        wait_for_next_checkpoint(cluster)
        pool = cluster.get_pool()
        if not pool["full"]:
            raise SetupError("the pool is not full")

        offsets = range(0, len(CONTENTS), 32 * PAGE_SIZE)
        refused_count = sum(not has_space(database.pwrite, CONTENTS[offset:][:PAGE_SIZE], offset)
                            for offset in offsets)
        return (refused_count > 0,
                f"{refused_count} of {len(offsets)} overwrites got ENOSPC; compression saves "
                f"{pool['logical_bytes'] - pool['used_bytes']} of {CAPACITY} bytes")


run_script(main)
