"""A local cluster with one pool, whose shelves use image files as devices."""

import contextlib
import itertools
from pathlib import Path
from typing import Iterator, Sequence

from harness.cluster import Cluster
from harness.pool_disks import erase_pools, set_pool_key
from harness.redundancy import wait_for_repair
from harness.reproducer import Settings, start_cluster
from harness.units import MIB

DEVICE_NUMBERS = itertools.count()


def get_device_directory(cluster: Cluster, shelf: str) -> Path:
    return cluster.directory.parent / "devices" / shelf


def add_spare(cluster: Cluster, shelf: str, size_mib: int) -> Path:
    """Create and format a device, and return its path."""
    directory = get_device_directory(cluster, shelf)
    path = directory / f"{next(DEVICE_NUMBERS)}.image"
    with path.open("wb") as file:
        file.truncate(size_mib * MIB)
    cluster.run("disk", "format", shelf, path)
    return path


@contextlib.contextmanager
def start_device_cluster(device_sizes_mib: Sequence[Sequence[int]], capacity: str,
                         settings: Settings = None) -> Iterator[Cluster]:
    """device_sizes_mib has the sizes of each shelf's devices. The pool takes the two smallest."""
    shelves = [f"pair0-shelf{index}" for index in range(len(device_sizes_mib))]
    with start_cluster("--shelves", len(shelves), pool_size="64M", settings=settings) as cluster:
        cluster.compression = None
        erase_pools(cluster, 2)
        cluster.edit_config(r'^\[\[pairs.pools\]\]\n(\w.*\n)*name = "pair0-b-pool0"\n(\w.*\n)*', "")
        for shelf in shelves:
            directory = get_device_directory(cluster, shelf)
            directory.mkdir(parents=True)
            cluster.edit_config(f'^name = "{shelf}"$', f'\\g<0>\ndevices = ["{directory}/*"]')
        set_pool_key(cluster, "capacity", capacity)
        min_size_mib = min(min(sizes_mib) for sizes_mib in device_sizes_mib)
        set_pool_key(cluster, "data_disk_size", f"{min_size_mib - 1}M")
        for shelf, sizes_mib in zip(shelves, device_sizes_mib):
            for size_mib in sizes_mib:
                add_spare(cluster, shelf, size_mib)
        cluster.run_dev("up")
        wait_for_repair(cluster)
        yield cluster
