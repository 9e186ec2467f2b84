"""Snapshots, clones and the space that they use."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness.fixtures import TIMEOUT_VARIANTS
from harness.waiting import wait_until
from harness.writer import MEBIBYTE, SECTOR_SIZE, VerifyingWriter

BOTH_VOLUMES = ("--volume", "data", "--volume", "log")


def create_volume_pair(cluster):
    cluster.create_volume("data")
    cluster.run("volume", "create", "log", "--size", "1M", "--beside", "data")


def list_snapshots(cluster, *arguments):
    snapshots = cluster.run_json("snapshot", "list", *arguments)["snapshots"]
    return [f"{snapshot['volume']}@{snapshot['name']}" for snapshot in snapshots]


def write_counter(handle, counter):
    handle.pwrite(counter.to_bytes(SECTOR_SIZE, "little"), 0)


def read_counter(handle):
    return int.from_bytes(handle.pread(SECTOR_SIZE, 0), "little")


def wait_for_used_mebibytes(cluster, minimum, maximum):
    def is_in_range():
        return minimum <= cluster.get_pools("pair0-a")[0]["used_bytes"] / MEBIBYTE <= maximum

    wait_until(is_in_range, f"the pool uses {minimum} to {maximum} MiB")


def test_snapshot_and_clone_are_independent_through_takeover_and_restart(cluster, start_gateway):
    original = VerifyingWriter(start_gateway(cluster.create_volume("data")).connect("data"))
    original.write_batch()
    cluster.run("snapshot", "create", "first", "--volume", "data")
    snapshot_contents = bytes(original.expected_contents)
    original.write_batch()
    cluster.run("volume", "clone", "copy", "--from", "data@first")
    cluster.run_dev("kill", "pair0-a")

    gateway = start_gateway("data@first", "copy")
    snapshot = VerifyingWriter(gateway.connect("data@first"))
    clone = VerifyingWriter(gateway.connect("copy"), seed="clone")
    snapshot.expected_contents[:] = clone.expected_contents[:] = snapshot_contents
    for _ in range(2):
        clone.write_batch()
        original.write_batch()
        for writer in (original, snapshot, clone):
            writer.verify_contents()
        cluster.stop()
        cluster.start()
    cluster.run("snapshot", "delete", "data@first")
    cluster.run("volume", "delete", "data", "--force")
    clone.verify_contents()


@pytest.mark.parametrize("has_default_timeouts", TIMEOUT_VARIANTS)
def test_snapshot_of_two_volumes_keeps_the_order_of_writes(
        cluster, start_gateway, has_default_timeouts):
    create_volume_pair(cluster)
    gateway = start_gateway("data", "log")
    handles = [gateway.connect("log"), gateway.connect("data")]
    names = [f"point{index}" for index in range(20)]

    def create_snapshots():
        for name in names:
            cluster.run("snapshot", "create", name, *BOTH_VOLUMES)
            if name == "point9":
                cluster.run_dev("kill", "pair0-a")

    with ThreadPoolExecutor() as executor:
        creation = executor.submit(create_snapshots)
        for counter in itertools.takewhile(lambda _: not creation.done(), itertools.count(1)):
            for handle in handles:
                write_counter(handle, counter)
        creation.result()

    gateway = start_gateway(*list_snapshots(cluster))
    log_counters = [read_counter(gateway.connect(f"log@{name}")) for name in names]
    data_counters = [read_counter(gateway.connect(f"data@{name}")) for name in names]
    assert log_counters == sorted(log_counters) and log_counters[0] < log_counters[-1]
    assert {log - data for log, data in zip(log_counters, data_counters)} <= {0, 1}


def test_restore_needs_confirmation_and_is_atomic(cluster, start_gateway):
    create_volume_pair(cluster)
    gateway = start_gateway("data", "log")
    handles = [gateway.connect("data"), gateway.connect("log")]
    write_counter(handles[0], 1)
    cluster.run("snapshot", "create", "both", *BOTH_VOLUMES)
    cluster.run("snapshot", "create", "data@single")
    for handle in handles:
        write_counter(handle, 2)

    refusal = cluster.run("snapshot", "restore", "both", *BOTH_VOLUMES, expected_status=1)
    assert "--yes" in refusal.stderr
    cluster.run("snapshot", "restore", "single", *BOTH_VOLUMES, "--yes", "--force",
                expected_status=1)
    assert list(map(read_counter, handles)) == [2, 2]
    cluster.run("snapshot", "restore", "both", *BOTH_VOLUMES, "--yes", "--force")
    cluster.run_dev("kill", "pair0-a")
    assert list(map(read_counter, handles)) == [1, 0]


def test_snapshot_is_read_only(cluster, start_gateway):
    cluster.run("snapshot", "create", "first", "--volume", cluster.create_volume("data"))
    handle = start_gateway("data@first").connect("data@first")
    assert handle.is_read_only()
    handle.set_strict_mode(0)
    with pytest.raises(nbd.Error, match="EPERM"):
        write_counter(handle, 1)
    with pytest.raises(nbd.Error, match="EPERM"):
        handle.trim(SECTOR_SIZE, 0)


def test_invalid_commands_change_nothing(cluster):
    create_volume_pair(cluster)
    cluster.create_volume("remote", controller="pair0-b")
    cluster.run("snapshot", "create", "data@first")
    expected_errors = {
        "snapshot create second --volume data --volume remote": "--beside data",
        "snapshot create first --volume log --volume data": "already exists",
        "snapshot create second --volume missing": "volume 'missing' does not exist",
        "snapshot create a/b --volume data": "snapshot name 'a/b' is invalid",
        "snapshot create second": "add --volume",
        "snapshot delete first --volume data --volume log": "'log@first' does not exist",
        "snapshot delete data": "add --volume",
        "snapshot delete data@": "snapshot name '' is invalid",
        "volume clone remote --from data@first": "already exists",
        "volume clone copy --from data@missing": "'data@missing' does not exist",
        "volume resize data@first --size 1G": "read-only",
        "volume create data@second --size 1M": "is invalid",
        "volume create new --size 1M --beside data --controller pair0-b": "omit --controller",
    }
    for command, expected in expected_errors.items():
        assert expected in cluster.run(*command.split(), expected_status=1).stderr
    assert list_snapshots(cluster) == ["data@first"]
    assert list_snapshots(cluster, "--volume", "log") == []
    volumes = cluster.run_json("volume", "list")["volumes"]
    assert [volume["name"] for volume in volumes] == ["data", "log", "remote"]


def test_deleted_volume_is_recovered_from_its_snapshot(cluster, start_gateway):
    write_counter(start_gateway(cluster.create_volume("data")).connect("data"), 1)
    cluster.run("snapshot", "create", "data@first")
    assert "data@first" in cluster.run("volume", "delete", "data", "--force").stderr
    in_other_pool = "volume create data --size 1M --controller pair0-b".split()
    assert "data@first" in cluster.run(*in_other_pool, expected_status=1).stderr
    cluster.run("volume", "clone", "data", "--from", "data@first")
    assert read_counter(start_gateway("data").connect("data")) == 1


def test_space_returns_when_the_last_reference_is_gone(unstarted_cluster, start_gateway):
    cluster = unstarted_cluster.start(pool_size="64M")
    handle = start_gateway(cluster.create_volume("data")).connect("data")
    size = 28 * MEBIBYTE
    handle.pwrite(random.randbytes(size), 0)
    cluster.run("snapshot", "create", "data@first")
    cluster.run("volume", "clone", "copy", "--from", "data@first")
    handle.pwrite(random.randbytes(size), 0)
    wait_for_used_mebibytes(cluster, 56, 60)
    assert "Over 80% used" in cluster.run("status").stdout

    cluster.run("snapshot", "delete", "data@first")
    handle.trim(size, 0)
    wait_for_used_mebibytes(cluster, 28, 32)
    assert "Over 80% used" not in cluster.run("status").stdout
    cluster.run("volume", "delete", "copy", "--purge")
    wait_for_used_mebibytes(cluster, 0, 4)
