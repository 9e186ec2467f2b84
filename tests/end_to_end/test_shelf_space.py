"""Shelves whose file systems are smaller than their disks."""

import random

import nbd
import pytest

from harness.cluster import SHELVES
from harness.disk_files import fill_volume, has_contents
from harness.gateway import Gateway
from harness.namespace import Namespace
from harness.redundancy import wait_for_redundancy
from harness.releases import FIRST_RELEASE
from harness.stored_clusters import load_cluster, make_pattern
from harness.waiting import wait_until

CONTENTS = random.Random(1).randbytes(8 * 2**20)
STORED_CONTENTS = make_pattern("db", 8 * 2**20)
POOL = "pair0-a-pool0"
# Each data disk fits into its file system, but the four of a shelf together do not.
SIZES = {"pool_size": "256M", "journal_size": "8M"}


@pytest.fixture
def namespace():
    namespace = Namespace()
    yield namespace
    namespace.close()


@pytest.fixture
def cluster(unstarted_cluster, namespace):
    for shelf in SHELVES:
        directory = unstarted_cluster.directory / shelf
        directory.mkdir(parents=True)
        namespace.run("mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", str(directory),
                      input_text="")
    with unstarted_cluster.with_prefix(namespace.command_prefix) as cluster:
        yield cluster


def write_sparse_pool(released):
    """Return the size of a data disk."""
    released.start(**SIZES)
    fill_volume(released, released.create_volume("db", size="8M"), STORED_CONTENTS)
    return released.list_disks()[0]["size_bytes"]


def test_released_shelves_with_overcommitted_disks_keep_working(cluster, namespace):
    load_cluster(cluster, FIRST_RELEASE, write_sparse_pool)
    paths = [str(cluster.directory / SHELVES[0] / f"{POOL}-{disk}.disk")
             for disk in ("mailbox", "log", "data0", "data1")]
    namespace.run("rm", *paths, input_text="")
    cluster.run_dev("up")
    wait_for_redundancy(cluster)
    assert "add space" in cluster.run("disk", "grow", expected_status=1).stderr
    fill_volume(cluster, "db", CONTENTS)
    wait_for_redundancy(cluster)
    cluster.run_dev("kill", SHELVES[1])
    assert has_contents(cluster, "db", CONTENTS)


def test_shelf_that_is_sized_for_the_first_release_can_be_replaced(cluster, namespace):
    disk_size = load_cluster(cluster, FIRST_RELEASE, write_sparse_pool)
    # An empty file system with room for the four data disks, the journal's size and 10% more.
    namespace.run("mount", "-t", "tmpfs", "-o", f"size={(4 * disk_size + 8 * 2**20) * 11 // 10}",
                  "tmpfs", str(cluster.directory / SHELVES[0]), input_text="")
    cluster.run_dev("up")
    wait_for_redundancy(cluster)
    disk = f"{SHELVES[0]}/{POOL}-data0"
    cluster.run("disk", "fail", disk)
    namespace.run("rm", str(cluster.directory / f"{disk}.disk"), input_text="")
    cluster.run("disk", "replace", disk)
    wait_for_redundancy(cluster)
    cluster.run_dev("kill", SHELVES[1])
    assert has_contents(cluster, "db", STORED_CONTENTS)


def test_new_shelves_that_cannot_hold_their_disks_are_refused(cluster):
    cluster.run_dev("up", "--pool-size", SIZES["pool_size"], "--journal-size",
                    SIZES["journal_size"], "--set", "shelf.preallocate=true", "--timeout", "1s",
                    expected_status=1)
    wait_until(lambda: "add space" in cluster.run("status", expected_status=None).stdout,
               "status names the lack of space")


def test_sparse_pool_recovers_from_a_full_file_system_after_a_deletion(cluster):
    cluster.start(pool_size="1G", journal_size="32M")
    fill_volume(cluster, cluster.create_volume("db", size="8M"), CONTENTS[::-1])
    cluster.create_volume("images", size="768M")
    with Gateway(cluster, ["images"]) as gateway:
        handle = gateway.connect("images")
        buffer = nbd.Buffer.from_bytearray(bytearray(CONTENTS[:2**20]))
        for offset in range(0, 768 * 2**20, len(buffer)):
            handle.aio_pwrite(buffer, offset)

        def is_checkpoint_blocked():
            while handle.poll(100) > 0:
                pass
            return cluster.get_pools("pair0-a")[0]["checkpoint_obstacle"]

        wait_until(is_checkpoint_blocked, "the file systems are full")
        cluster.run("volume", "delete", "images", "--force")
    fill_volume(cluster, "db", CONTENTS)
    fill_volume(cluster, cluster.create_volume("new", size="64M"), CONTENTS * 8)
    wait_for_redundancy(cluster)
    cluster.run_dev("kill", SHELVES[1])
    assert has_contents(cluster, "db", CONTENTS)
