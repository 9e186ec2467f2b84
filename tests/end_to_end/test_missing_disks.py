"""Shelves that start without some of their disk files, as with an unmounted file system."""

import random

import pytest

from harness.cluster import CONTROLLERS, SHELF_LOG_SETTINGS, SHELVES
from harness.disk_files import fill_volume, has_contents, write_contents
from harness.journal_loss import lose_journals
from harness.redundancy import wait_for_redundancy
from harness.waiting import wait_until

CONTENTS = random.Random(1).randbytes(8 * 2**20)
POOL = "pair0-a-pool0"
THREE_DATA_DISKS = [f"{SHELVES[0]}/{POOL}-data*", f"{SHELVES[1]}/{POOL}-data0"]


@pytest.fixture
def cluster(request, unstarted_cluster):
    marker = request.node.get_closest_marker("cluster_settings")
    cluster = unstarted_cluster.start(
        pool_size="32M", journal_size="16M",
        settings={"journal.sync": True, **(marker.args[0] if marker else {})})
    fill_volume(cluster, cluster.create_volume("db", size="8M"), CONTENTS[::-1])
    return cluster


def start_without_files(cluster, patterns):
    cluster.run_dev("kill", *SHELVES)
    paths = [path for pattern in patterns for path in cluster.directory.glob(f"{pattern}.disk")]
    assert paths
    for path in paths:
        path.rename(path.with_suffix(".original"))
    cluster.run_dev("start", *SHELVES)
    return paths


def restore_originals(cluster, paths):
    cluster.run_dev("kill", *SHELVES)
    for path in paths:
        path.with_suffix(".original").replace(path)
    cluster.run_dev("up")


def is_waiting_for_data_disks(cluster):
    return "without the data disks of pair0-shelf0" in cluster.get_pools("pair0-a")[0]["reason"]


def wait_for_missing_disks(cluster, count):
    def list_missing_disks():
        rows = map(str.split, cluster.run("disk", "list", expected_status=None).stdout.split("\n"))
        return [row[0] for row in rows if row[1:2] == ["missing"]]

    wait_until(lambda: len(list_missing_disks()) == count, f"{count} disks are missing")
    return list_missing_disks()


@pytest.mark.parametrize("patterns", [
    pytest.param(THREE_DATA_DISKS, id="data"),
    pytest.param([f"{SHELVES[0]}/{POOL}-*", f"{SHELVES[1]}/{POOL}-data0"], id="shelf-and-data"),
])
@pytest.mark.parametrize("restarts_controllers", [False, True])
def test_originals_return_after_writes(cluster, start_gateway, patterns, restarts_controllers):
    handle = start_gateway("db").connect("db")
    paths = start_without_files(cluster, patterns)
    missing_disks = wait_for_missing_disks(cluster, 3)
    new_contents = CONTENTS[:2**20]
    write_contents(handle, new_contents)
    refusal = cluster.run("disk", "replace", missing_disks[0], expected_status=1).stderr
    assert "restore the original files" in refusal
    if restarts_controllers:
        cluster.run_dev("kill", *CONTROLLERS)
        cluster.run_dev("start", *CONTROLLERS)
        # The manifest is small, and may or may not have a block on the missing disks.
        wait_until(lambda: cluster.get_pools("pair0-a")[0]["state"] == "online"
                   or is_waiting_for_data_disks(cluster), "a controller has read the store")
    restore_originals(cluster, paths)
    wait_for_redundancy(cluster)
    assert handle.pread(len(CONTENTS), 0) == new_contents + CONTENTS[::-1][len(new_contents):]


def test_pool_is_offline_without_any_data_disk(cluster):
    cluster.stop()
    paths = start_without_files(cluster, [f"*/{POOL}-data*"])
    cluster.run_dev("start", *CONTROLLERS)
    wait_until(lambda: is_waiting_for_data_disks(cluster), "status names the shelves")
    restore_originals(cluster, paths)
    assert has_contents(cluster, "db", CONTENTS[::-1])


@pytest.mark.cluster_settings(SHELF_LOG_SETTINGS)
@pytest.mark.parametrize("pattern", ["*-log", "*-mailbox", "*"])
def test_originals_return_after_a_power_loss(cluster, start_gateway, pattern):
    cluster.run_dev("throttle", *SHELVES, "--rate", "1K")  # Keeps the write out of a checkpoint.
    new_contents = CONTENTS[:2**20]
    with start_gateway("db") as gateway:
        write_contents(gateway.connect("db"), new_contents)
    lose_journals(cluster)
    paths = start_without_files(cluster, [f"{shelf}/{pattern}" for shelf in SHELVES[:2]])
    cluster.run_dev("up", "--timeout", "2s", expected_status=1)
    restore_originals(cluster, paths)
    assert has_contents(cluster, "db", new_contents + CONTENTS[::-1][len(new_contents):])


def test_operator_gives_up_the_originals(cluster):
    start_without_files(cluster, THREE_DATA_DISKS)
    for disk in wait_for_missing_disks(cluster, 3):
        cluster.run("disk", "replace", disk, "--accept-data-loss")
    wait_for_missing_disks(cluster, 0)
    assert "an operator has given up" in cluster.run("events").stdout
