"""A full pool keeps parity while a shelf is down, and a pool of 0.1.0 does once it has grown."""

import random
import re

import pytest

from harness.cluster import SHELVES
from harness.disk_files import has_contents
from harness.gateway import Gateway
from harness.redundancy import wait_for_redundancy
from harness.releases import FIRST_RELEASE
from harness.stored_clusters import load_cluster, make_pattern
from harness.waiting import wait_until
from harness.writer import VerifyingWriter

POOL = "pair0-a-pool0"
CAPACITY_MIB = 96
CHUNK_SIZE = 64 * 1024


def create_pools(cluster, disks_per_shelf, capacity_mib=CAPACITY_MIB):
    """Start a cluster whose pools are created with that number of disks."""
    cluster.start(pool_size=f"{capacity_mib}M", journal_size="8M").stop()
    config = re.sub("data_disk_size = .*", "", cluster.config_path.read_text())
    cluster.config_path.write_text(
        config.replace("per_shelf = 2", f"per_shelf = {disks_per_shelf}"))
    for path in [*cluster.directory.glob("*/*.disk"), *cluster.directory.glob("*/journal")]:
        path.unlink()
    cluster.run_dev("up")
    cluster.create_volume("db", size=f"{capacity_mib}M")


def overwrite_randomly(cluster, seed, capacity_mib=CAPACITY_MIB):
    """Overwrite the whole volume, and return its contents and the most bytes without parity."""
    generator = random.Random(seed)
    contents = make_pattern(seed, capacity_mib * 2**20)
    offsets = list(range(0, len(contents), CHUNK_SIZE))
    generator.shuffle(offsets)
    unprotected_bytes = 0
    with Gateway(cluster, ["db"]) as gateway:
        handle = gateway.connect("db")
        for count, offset in enumerate(offsets, 1):
            handle.pwrite(contents[offset:offset + CHUNK_SIZE], offset)
            if count % 128 == 0:
                status = cluster.get_pools("pair0-a")[0]
                unprotected_bytes = max(unprotected_bytes, status["unprotected_bytes"] or 0)
    return contents, unprotected_bytes


def expect_parity_with_a_shelf_down(cluster):
    cluster.run_dev("kill", SHELVES[1])
    contents, unprotected_bytes = overwrite_randomly(cluster, seed=2)
    assert unprotected_bytes == 0
    assert has_contents(cluster, "db", contents)


@pytest.mark.parametrize("disks_per_shelf", [1, 2, 3])
def test_new_full_pool_keeps_parity(unstarted_cluster, disks_per_shelf):
    create_pools(unstarted_cluster, disks_per_shelf)
    unstarted_cluster.wait_for_pools(lacks_parity_reserve=False)
    overwrite_randomly(unstarted_cluster, seed=1)
    expect_parity_with_a_shelf_down(unstarted_cluster)


def fill_pool(released, disks_per_shelf, capacity_mib):
    create_pools(released, disks_per_shelf, capacity_mib)
    overwrite_randomly(released, 1, capacity_mib)


@pytest.mark.parametrize("disks_per_shelf", [1, 2])
def test_released_pool_grows_online(unstarted_cluster, start_gateway, disks_per_shelf):
    cluster = unstarted_cluster
    load_cluster(cluster, FIRST_RELEASE, fill_pool, disks_per_shelf, CAPACITY_MIB)
    contents = make_pattern(1, CAPACITY_MIB * 2**20)
    paths = sorted(cluster.directory.glob(f"*/{POOL}-data*.disk"))
    sizes = [path.stat().st_size for path in paths]
    cluster.run_dev("up")
    wait_for_redundancy(cluster)
    assert [path.stat().st_size for path in paths] == sizes
    assert f"pairstore disk grow {POOL}" in cluster.run("status").stdout

    volume = cluster.create_volume("busy", controller="pair0-b")
    writer = VerifyingWriter(start_gateway(volume).connect(volume), seed=volume)
    writer.start_load()
    for _ in range(2):
        cluster.run("disk", "grow")
    writer.wait_for_progress()
    writer.stop_load()
    writer.verify_contents()
    cluster.run("takeover", "pair0-a")
    cluster.wait_for_pools(state="online", lacks_parity_reserve=False)
    assert has_contents(cluster, "db", contents)
    wait_for_redundancy(cluster)
    expect_parity_with_a_shelf_down(cluster)


def test_empty_disks_get_the_size_of_a_grown_pool(unstarted_cluster):
    cluster = unstarted_cluster
    create_pools(cluster, 2)
    contents, _ = overwrite_randomly(cluster, seed=1)
    cluster.stop()
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(config.replace(f'"{CAPACITY_MIB}M"', '"48M"'))
    for path in cluster.directory.glob(f"{SHELVES[0]}/*.disk"):
        path.unlink()
    cluster.run_dev("up")
    wait_for_redundancy(cluster)
    cluster.run_dev("kill", SHELVES[1])
    assert has_contents(cluster, "db", contents)


def test_disks_are_preallocated_when_they_are_created_or_grown(unstarted_cluster):
    def list_sparse_disks():
        return [path for path in cluster.directory.glob("*/*-data*.disk")
                if path.stat().st_blocks * 512 < path.stat().st_size]

    cluster = unstarted_cluster.start(pool_size="32M", journal_size="8M")
    cluster.stop()
    assert len(list_sparse_disks()) == 12
    list_sparse_disks()[0].unlink()
    cluster.run_dev("up", "--set", "shelf.preallocate=true")
    wait_for_redundancy(cluster)
    # An empty pool has no degraded bytes while it adopts the new disk.
    wait_until(lambda: {disk["state"] for disk in cluster.run_json("disk", "list")["disks"]}
               == {"online"}, "every disk is online")
    assert len(list_sparse_disks()) == 11
    cluster.run("disk", "grow")
    assert list_sparse_disks() == []
