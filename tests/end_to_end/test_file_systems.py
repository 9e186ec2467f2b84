"""Allocation of journals and disks on XFS and Btrfs."""

import contextlib

import pytest

from harness.cluster import CONTROLLERS, SHELVES
from harness.disk_files import fill_volume, has_contents
from harness.namespace import Namespace
from harness.redundancy import wait_for_redundancy
from harness.waiting import wait_until

CONTENTS = bytes(range(256)) * 2**15
OPTIONS = {"pool_size": "16M", "journal_size": "32M", "settings": {"shelf.preallocate": True}}


@pytest.fixture
def namespace():
    with contextlib.closing(Namespace()) as namespace:
        yield namespace


@pytest.fixture
def cluster(unstarted_cluster, namespace):
    with unstarted_cluster.with_prefix(namespace.command_prefix) as cluster:
        yield cluster


def run_script(namespace, directory, script):
    namespace.run("sh", "-e", input_text=f"cd '{directory}'\n{script}")


def mount_file_system(namespace, type_name, directory):
    directory.mkdir(parents=True)
    run_script(namespace, directory.parent, f"""
        truncate -s 512M image
        mkfs.{type_name} -q image
        mount -o loop image '{directory}'
        rm image""")


def test_controller_restarts_on_a_full_xfs(cluster, namespace):
    directory = cluster.directory / CONTROLLERS[0]
    mount_file_system(namespace, "xfs", directory)
    cluster.start(**OPTIONS)
    cluster.stop()
    free_bytes = 2 * 2**20
    run_script(namespace, directory,
               f"fallocate -l $(($(stat -f -c '%a * %S' .) - {free_bytes})) filler")
    cluster.run_dev("up")
    wait_for_redundancy(cluster)


def test_disk_grow_unshares_reflinked_disks(cluster, namespace):
    directory = cluster.directory / SHELVES[0]
    mount_file_system(namespace, "xfs", directory)
    cluster.start(**OPTIONS)
    fill_volume(cluster, cluster.create_volume("db", size="8M"), CONTENTS)
    run_script(namespace, directory, "mkdir copy; cp --reflink=always *-data*.disk copy")
    has_shared_extents = "filefrag -v *-data*.disk | grep -q shared"
    run_script(namespace, directory, has_shared_extents)
    cluster.run("disk", "grow")
    run_script(namespace, directory, f"! {has_shared_extents}")
    assert has_contents(cluster, "db", CONTENTS)


def test_preallocated_shelf_refuses_btrfs(cluster, namespace):
    mount_file_system(namespace, "btrfs", cluster.directory / SHELVES[0])
    cluster.run_dev("up", "--pool-size", "16M", "--journal-size", "32M", "--set",
                    "shelf.preallocate=true", "--timeout", "1s", expected_status=1)
    wait_until(lambda: "use ext4 or XFS" in cluster.run("status", expected_status=None).stdout,
               "status names the file system")
    cluster.stop()
    cluster.run_dev("up", "--set", "shelf.preallocate=false")
    wait_for_redundancy(cluster)
