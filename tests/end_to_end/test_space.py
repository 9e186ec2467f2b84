import errno

import nbd
import pytest

from harness.waiting import wait_until
from harness.writer import MEBIBYTE

CAPACITY = 64 * MEBIBYTE
DATABASE_SIZE = 16 * MEBIBYTE


@pytest.fixture
def small_cluster(unstarted_cluster):
    cluster = unstarted_cluster.start(pool_size="64M")
    cluster.create_volume("imaging", "1G")
    return cluster


def write_database(handle, value):
    handle.pwrite(value * DATABASE_SIZE, 0)
    assert handle.pread(DATABASE_SIZE, 0) == value * DATABASE_SIZE


def fill_pool(handle):
    """Return the number of bytes that fit."""
    offset = 0
    with pytest.raises(nbd.Error) as error:
        while True:
            handle.pwrite(b"i" * MEBIBYTE, offset)
            offset += MEBIBYTE
    assert error.value.errnum == errno.ENOSPC
    return offset


def get_pool(cluster):
    return cluster.get_pools("pair0-a")[0]


def list_space_events(cluster):
    events = cluster.run_json("events")["events"]
    return [event["level"] for event in events if event["type"] == "space"]


def test_full_pool_accepts_overwrites_and_is_reported(small_cluster, start_gateway):
    cluster = small_cluster
    gateway = start_gateway(cluster.create_volume("db", DATABASE_SIZE), "imaging")
    database, imaging = gateway.connect("db"), gateway.connect("imaging")
    write_database(database, b"a")
    assert wait_until(lambda: get_pool(cluster)["days_until_full"]) > 0
    assert fill_pool(imaging) == CAPACITY - DATABASE_SIZE
    write_database(database, b"b")

    pool = get_pool(cluster)
    assert (pool["full"], pool["days_until_full"]) == (True, 0)
    assert pool["provisioned_bytes"] == 1024 * MEBIBYTE + DATABASE_SIZE
    assert "Full: " in cluster.run("status").stdout
    wait_until(lambda: list_space_events(cluster) == ["error"])
    assert "the pool is full" in (cluster.directory / "log" / "pair0-a.log").read_text()

    cluster.run_dev("kill", "pair0-a")
    write_database(database, b"c")
    wait_until(lambda: list_space_events(cluster) == ["error"])
    imaging.trim(8 * MEBIBYTE, 0)
    wait_until(lambda: list_space_events(cluster) == ["error", "info"])
    assert not get_pool(cluster)["full"]


def test_neither_a_neighbour_nor_a_snapshot_takes_reserved_space(small_cluster, start_gateway):
    cluster = small_cluster
    arguments = ["--reserve", "--controller", "pair0-a"]
    refusal = cluster.run("volume", "create", "db", "--size", "65M", *arguments, expected_status=1)
    assert "65M" in refusal.stderr
    assert cluster.run_json("volume", "create", "db", "--size", "16M", *arguments)["reserved"]
    assert get_pool(cluster)["reserved_bytes"] == DATABASE_SIZE
    gateway = start_gateway("db", "imaging")
    database = gateway.connect("db")
    write_database(database, b"a")
    cluster.run("snapshot", "create", "first", "--volume", "db")
    assert fill_pool(gateway.connect("imaging")) == CAPACITY - 2 * DATABASE_SIZE

    cluster.run_dev("kill", "pair0-a")
    write_database(database, b"b")
    cluster.run("snapshot", "create", "second", "--volume", "db", expected_status=1)
    cluster.run("volume", "resize", "db", "--size", "17M", expected_status=1)
    wait_until(lambda: get_pool(cluster)["snapshot_bytes"] == DATABASE_SIZE)
    [snapshot] = cluster.run_json("snapshot", "list")["snapshots"]
    assert snapshot["exclusive_bytes"] == DATABASE_SIZE

    assert not cluster.run_json("volume", "reserve", "db", "--off")["reserved"]
    cluster.run("snapshot", "create", "second", "--volume", "db")
    cluster.run("volume", "reserve", "db", expected_status=1)
    cluster.run("volume", "reserve", "db@first", expected_status=1)
    cluster.run("snapshot", "delete", "first", "--volume", "db")
    assert cluster.run_json("volume", "reserve", "db")["reserved"]
    write_database(database, b"c")


def test_reserved_volume_is_placed_where_it_fits(small_cluster):
    # Only the pool of pair0-a has room, although it has far more provisioned.
    arguments = ["--size", "48M", "--reserve"]
    small_cluster.run("volume", "create", "first", *arguments, "--controller", "pair0-b")
    second = small_cluster.run_json("volume", "create", "second", *arguments)
    assert second["home_owner"] == "pair0-a"
