# Extended: it fills a pool in real time, and a simulation covers the bug.
"""Deleting a snapshot frees its `exclusive_bytes`, and the next write can use them.

A volume is compressed, which is the default. After a snapshot, its host overwrites 2% of its 8 KiB
pages at random, and the pool then becomes full. The operator deletes the snapshot, as `status`
advises. Almost none of its `exclusive_bytes` become free, however long the pool is idle, and the
host's writes keep failing with ENOSPC. docs/space.md says that a deletion is credited soon.

--control stores the same data in a volume with `--compression off`.
"""
import os
import random
import time

import nbd

from harness.attachment import Attachment, write_ranges
from harness.reproducer import IS_CONTROL, SetupError, run_script, start_cluster
from harness.units import BLOCK_SIZE, KIB, MIB
from harness.waiting import wait_until

SNAPSHOT_SIZE = (220 if IS_CONTROL else 380) * MIB
PAGE_SIZE = 8 * KIB
WRITE_SIZE = 64 * KIB
IDLE_SECONDS = 20


def make_data(size):
    """Return blocks that LZ4 compresses to about half."""
    return b"".join(os.urandom(2000).ljust(BLOCK_SIZE, b"\0") for _ in range(size // BLOCK_SIZE))


def fill_pool(handle, offset):
    """Write from offset until ENOSPC, and return the first unwritten offset."""
    while True:
        try:
            handle.pwrite(make_data(WRITE_SIZE), offset)
        except nbd.Error as error:
            if error.errno != "ENOSPC":
                raise
            return offset
        offset += WRITE_SIZE


def get_exclusive_bytes(cluster):
    return cluster.run_json("snapshot", "list")["snapshots"][0]["exclusive_bytes"]


def main():
    with start_cluster(pool_size="256M", journal_size="64M") as cluster:
        cluster.compression = "off" if IS_CONTROL else None
        handle = Attachment(cluster, cluster.create_volume("data", "1G")).handle
        for offset in range(0, SNAPSHOT_SIZE, MIB):
            handle.pwrite(make_data(MIB), offset)
        cluster.run("snapshot", "create", "data@hourly")
        page_count = SNAPSHOT_SIZE // PAGE_SIZE
        pages = random.Random(1).sample(range(page_count), page_count // 50)
        if not write_ranges(handle, ((page * PAGE_SIZE, make_data(PAGE_SIZE)) for page in pages),
                            timeout=30)[1]:
            raise SetupError("the overwrites stalled")
        end_offset = SNAPSHOT_SIZE
        for _ in range(3):
            end_offset = fill_pool(handle, end_offset)
            cluster.wait_for_checkpoint()
        exclusive_bytes = wait_until(lambda: get_exclusive_bytes(cluster),
                                     "the snapshot is measured")
        used_bytes = cluster.get_pool()["used_bytes"]

        cluster.run("snapshot", "delete", "data@hourly")
        time.sleep(IDLE_SECONDS)
        freed_bytes = used_bytes - cluster.get_pool()["used_bytes"]
        written_bytes = fill_pool(handle, end_offset) - end_offset
        return (written_bytes < exclusive_bytes // 2,
                f"the snapshot had {exclusive_bytes} exclusive bytes; {IDLE_SECONDS} s after its "
                f"deletion, {freed_bytes} were freed, and the host could write {written_bytes}")


run_script(main)
