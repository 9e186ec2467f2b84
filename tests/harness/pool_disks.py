"""The data disk files of POOL in a local cluster."""

import collections
import contextlib
import json
import mmap
import os
import re
import shutil
import struct
import time
import tomllib
from typing import Any, Iterator, Optional

from harness.cluster import POOL, Cluster
from harness.redundancy import wait_for_repair
from harness.reproducer import Settings, start_cluster
from harness.units import BLOCK_SIZE

# tags has one 16-byte tag per block of the stripe. See docs/formats/stripes.md.
StripeHeader = collections.namedtuple(
    "StripeHeader", "segment_id first_row tags shelf_index path offset"
)


@contextlib.contextmanager
def start_store_cluster(pool_size: str, journal_size: str, settings: Settings = None,
                        data_disks_per_shelf: int = 2, **options: Any) -> Iterator[Cluster]:
    """Yield a cluster with that number of data disks, by default without journal.sync."""
    with start_cluster(pool_size=pool_size, journal_size=journal_size,
                       settings={"journal.sync": "false", **(settings or {})},
                       **options) as cluster:
        if data_disks_per_shelf != count_data_disks(cluster):
            erase_pools(cluster, data_disks_per_shelf)
            cluster.run_dev("up")
        yield cluster


def erase_pools(cluster: Cluster, data_disks_per_shelf: int) -> None:
    """Stop the cluster and delete its data. The next `dev up` uses that number of disks."""
    cluster.stop()
    set_pool_key(cluster, "data_disks_per_shelf", data_disks_per_shelf)
    set_pool_key(cluster, "data_disk_size", None)
    for path in cluster.directory.iterdir():
        if path.name.startswith("pair0-") or path.name in ("etcd", "manager"):
            shutil.rmtree(path)


def count_data_disks(cluster: Cluster) -> int:
    """Return the number of data disks of POOL on each shelf."""
    pool = tomllib.loads(cluster.config_path.read_text())["pairs"][0]["pools"][0]
    return int(pool.get("data_disks_per_shelf", 2))


def wait_for_next_checkpoint(cluster: Cluster) -> None:
    """Wait for one checkpoint interval and for an empty journal, so that freed space is free."""
    time.sleep(1.2)
    cluster.wait_for_checkpoint()


def set_pool_key(cluster: Cluster, key: str, value: object) -> None:
    """Set a key of every pool in the cluster file. A value of None removes it."""
    with open(cluster.config_path) as file:
        text = re.sub(rf"(?m)^{key} = .*\n", "", file.read())
    if value is not None:
        text = text.replace(
            "[[pairs.pools]]\n", f"[[pairs.pools]]\n{key} = {json.dumps(value)}\n"
        )
    with open(cluster.config_path, "w") as file:
        file.write(text)


def get_disk_path(cluster: Cluster, shelf_index: int, disk_index: int) -> str:
    return f"{cluster.directory}/pair0-shelf{shelf_index}/{POOL}-data{disk_index}.disk"


def replace_cell(path: str, offset: int, contents: Optional[bytes] = None) -> bytes:
    """Overwrite 4 KiB of a disk file, by default with random bytes. Return the previous bytes."""
    with open(path, "r+b", buffering=0) as file:
        previous = os.pread(file.fileno(), BLOCK_SIZE, offset)
        os.pwrite(file.fileno(), contents or os.urandom(BLOCK_SIZE), offset)
        os.fsync(file.fileno())
    return previous


def list_stripe_headers(cluster: Cluster) -> list[StripeHeader]:
    """Return the stripe headers in the data disks of POOL, including those of freed
    segments.
    """
    headers = []
    for shelf_index in range(3):
        for disk_index in range(count_data_disks(cluster)):
            path = get_disk_path(cluster, shelf_index, disk_index)
            with open(path, "rb") as file, mmap.mmap(
                file.fileno(), 0, prot=mmap.PROT_READ
            ) as data:
                offset, size = 0, len(data)
                while offset < size:
                    try:
                        offset = os.lseek(file.fileno(), offset, os.SEEK_DATA)
                    except OSError:
                        break
                    end_offset = os.lseek(file.fileno(), offset, os.SEEK_HOLE)
                    for start in range(offset, end_offset, BLOCK_SIZE):
                        if data[start + 4:start + 8] != b"STRP":
                            continue
                        segment_id, first_row, count = struct.unpack_from(
                            "<QII", data, start + 16
                        )
                        tags = [
                            data[start + 36 + 20 * index:start + 52 + 20 * index]
                            for index in range(count)
                        ]
                        headers.append(
                            StripeHeader(segment_id, first_row, tags, shelf_index, path, start)
                        )
                    offset = end_offset
    return sorted(headers)


def replace_shelf(cluster: Cluster, shelf_index: int) -> None:
    """Follow docs/runbook.md: start the shelf with an empty directory, and wait for its
    rebuild.
    """
    shelf = f"pair0-shelf{shelf_index}"
    cluster.run_dev("kill", shelf)
    shutil.rmtree(f"{cluster.directory}/{shelf}")
    os.mkdir(f"{cluster.directory}/{shelf}")
    cluster.run_dev("start", shelf)
    time.sleep(1)
    wait_for_repair(cluster)
