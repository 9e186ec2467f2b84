# Extended: it takes minutes.
"""Trims succeed in a full pool, and an acknowledged write can always be checkpointed.

A volume with scattered blocks fills 90% of a pool. Clones of its snapshot are created and trimmed,
as mkfs or blkdiscard does. Each trim stores one hole entry per chunk in the ownership tree, which
no limit counts. After some hundred clones the tree has filled the disks, and no checkpoint succeeds
again. Deleting the clones cannot help, because the deletions wait behind the failing checkpoint.

--control creates as many clones and does not trim them.
"""
import os
import sys
import time

import nbd

from harness.attachment import Attachment, write_ranges
from harness.pool_disks import start_store_cluster
from harness.reproducer import run_script
from harness.units import GIB, KIB

BLOCK_COUNT = 7372  # 90% of 32 MiB
STRIDE = 256 * KIB
MAX_CLONE_COUNT = 450


def trim_volume(handle, size):
    """Return False if the trims do not complete in 10 s."""
    for offset in range(0, size, GIB):
        handle.aio_trim(min(GIB, size - offset), offset)
    deadline = time.monotonic() + 10
    while handle.aio_in_flight() and time.monotonic() < deadline:
        handle.poll(200)
    return handle.aio_in_flight() == 0


def main():
    with start_store_cluster("32M", "16M") as cluster:
        size = BLOCK_COUNT * STRIDE
        data = os.urandom(4096)
        cluster.create_volume("template", size)
        cluster.create_volume("database", "4K", options=["--reserve"])
        database = Attachment(cluster, "database").handle
        with Attachment(cluster, "template") as handle:
            write_ranges(handle, ((index * STRIDE, data) for index in range(BLOCK_COUNT)), 20)
        cluster.run("snapshot", "create", "template@base")
        for clone_count in range(1, MAX_CLONE_COUNT + 1):
            name = f"clone{clone_count}"
            if (
                cluster.run(
                    "volume",
                    "clone",
                    name,
                    "--from",
                    "template@base",
                    "--timeout",
                    "5s",
                    expected_status=None,
                ).returncode
                != 0
            ):
                break
            if "--control" not in sys.argv:
                try:
                    with Attachment(cluster, name) as handle:
                        if not trim_volume(handle, size):
                            break
                except nbd.Error as error:
                    print(f"the trim of {name} was refused: {error}")
                    break
            if clone_count % 10 == 0 and cluster.get_pool()["checkpoint_obstacle"]:
                break
        time.sleep(4)
        pool = cluster.get_pool()
        print(
            f"{clone_count} clones, {pool['used_bytes']} of {pool['capacity_bytes']} bytes used, "
            f"checkpoint_obstacle {pool['checkpoint_obstacle']!r}"
        )
        if pool["checkpoint_obstacle"]:
            deleted_count = 0
            while (
                deleted_count < 100
                and cluster.run(
                    "volume",
                    "delete",
                    f"clone{deleted_count + 1}",
                    "--force",
                    "--purge",
                    "--timeout",
                    "3s",
                    expected_status=None,
                ).returncode
                == 0
            ):
                deleted_count += 1
            print(f"{deleted_count} clones could be deleted; taking the pool over")
            cluster.run("takeover", "pair0-a", "--ignore-host-paths", expected_status=None)
        write_count, is_complete = write_ranges(database, ((0, data) for _ in range(5000)), 20)
        if is_complete:
            print("a reserved volume completed 5000 overwrites")
            return 0
        print(
            f"BUG: the writes of a reserved volume hang after {write_count} overwrites; "
            f"checkpoint_obstacle is {cluster.get_pool()['checkpoint_obstacle']!r}"
        )
        return 1


run_script(main)
