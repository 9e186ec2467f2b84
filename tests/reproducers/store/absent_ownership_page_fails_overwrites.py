"""An overwrite of unshared blocks needs no space, and a shelf outage is only a pause.

A 128M pool holds one fully written 112M volume. The rows of its ownership pages are latently
corrupt on one shelf, and another shelf is down for 12 s. The host trims a few blocks and overwrites
the volume. A checkpoint detaches the pages, so each overwritten block is counted twice, and the
host gets ENOSPC. Release b565d36 pauses the writes until the shelf returns, and fails none.

With --reserve, the volume gets no error, but 224 MiB count as used, so the pool is full for others.
--control damages nothing.
"""
import os
import struct
import sys
import threading
import time

import nbd

from harness.attachment import Attachment
from harness.pool_disks import get_disk_path, start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import SetupError, run_script
from harness.units import KIB, MIB

BLOCK_SIZE = 4096
OWNERSHIP_PAGE_KIND = 4
VOLUME_SIZE = 112 * MIB
WRITE_SIZE = 256 * KIB
METADATA_COLUMN_COUNTS = (3, 4)  # From feature level 4, and before.


def find_ownership_rows(cluster):
    """Return the disk offsets of the rows with an ownership page. Most are obsolete."""
    offsets = set()
    for disk_index in range(6):
        with open(get_disk_path(cluster, disk_index // 2, disk_index % 2), "rb") as file:
            image = file.read()
        for start in range(0, len(image), BLOCK_SIZE):
            if not image.startswith(b"STRP", start + 4):
                continue
            for index in range(struct.unpack_from("<I", image, start + 28)[0]):
                kind = struct.unpack_from("<I", image, start + 36 + 20 * index)[0]
                if kind == OWNERSHIP_PAGE_KIND:
                    offsets.update(start + (index + 1) // count * BLOCK_SIZE
                                   for count in METADATA_COLUMN_COUNTS)
    if not offsets:
        raise SetupError("no stripe header lists an ownership page")
    return offsets


def corrupt_rows(cluster, offsets):
    """Corrupt shelf 0's cells, because the page's column is unknown. Parity covers both."""
    for disk_index in range(2):
        with open(get_disk_path(cluster, 0, disk_index), "r+b") as file:
            for offset in offsets:
                file.seek(offset)
                file.write(os.urandom(BLOCK_SIZE))


def write_volume(handle):
    errors = []
    for offset in range(0, VOLUME_SIZE, WRITE_SIZE):
        try:
            handle.pwrite(os.urandom(WRITE_SIZE), offset)
        except nbd.Error as error:
            errors.append(error.errno)
        time.sleep(0.003)
    return errors


def main():
    with start_store_cluster("128M", "16M", {"store.map_cache_size": "1"}) as cluster:
        cluster.create_volume("database", "112M", options=[*{"--reserve"}.intersection(sys.argv)])
        handle = Attachment(cluster, "database").handle
        if write_volume(handle):
            raise SetupError("the first pass failed")
        wait_for_next_checkpoint(cluster)
        cluster.run_dev("kill", "pair0-shelf1")
        if "--control" not in sys.argv:
            corrupt_rows(cluster, find_ownership_rows(cluster))
        restart = threading.Timer(12, cluster.run_dev, ("start", "pair0-shelf1"))
        restart.start()
        start_time = time.monotonic()
        for offset in range(0, VOLUME_SIZE, WRITE_SIZE):
            handle.trim(BLOCK_SIZE, offset)  # The next checkpoint updates each ownership page.
        time.sleep(4)
        errors = write_volume(handle)
        duration = time.monotonic() - start_time
        restart.join()
        print(
            f"{len(errors)} overwrites failed {sorted(set(errors))} in {duration:.1f} s; "
            f"{cluster.get_pool()['used_bytes'] // MIB} MiB are used by a 112 MiB volume"
        )
        return 1 if errors else 0


run_script(main)
