"""Deleted volumes, locks, groups and schedules, through the command line."""

import shutil

import pytest

from harness.api import ApiClient
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.waiting import wait_until
from harness.writer import MEBIBYTE, VerifyingWriter

pytestmark = pytest.mark.cluster_settings({"journal.sync": "true"})


def write_volume(cluster, name):
    """Return what the volume then holds."""
    with Gateway(cluster, [name]) as gateway:
        writer = VerifyingWriter(gateway.connect(name), seed=name)
        writer.write_batch()
        writer.handle.shutdown()
        return bytes(writer.expected_contents)


def write_block(cluster, name, block, offset):
    with Gateway(cluster, [name]) as gateway:
        handle = gateway.connect(name)
        handle.pwrite(block, offset)
        handle.shutdown()


def read_volume(cluster, name, size):
    with Gateway(cluster, [name], "--read-only") as gateway:
        return gateway.connect(name).pread(size, 0)


def list_deleted_volumes(cluster):
    return cluster.run_json("volume", "list", "--deleted")["volumes"]


def list_snapshots(cluster, *arguments):
    return cluster.run_json("snapshot", "list", *arguments)["snapshots"]


def run_refused_command(cluster, command):
    return cluster.run(*command.split(), expected_status=1).stderr


def test_volume_that_is_deleted_under_its_writer_returns_whole(cluster):
    cluster.create_volume("data")
    host = register_host(cluster, "db1")
    cluster.run("volume", "map", "data", "db1")
    cluster.run("volume", "limit", "data", "--iops", 50000)
    original = cluster.run_json("volume", "show", "data")
    with Gateway(host, ["data"]) as gateway:
        writer = VerifyingWriter(gateway.connect("data"))
        writer.write_batch()
        assert "volume undelete data" in cluster.run("volume", "delete", "data", "--force").stderr
        gateway.process.kill()
    assert cluster.run_json("volume", "list")["volumes"] == []
    assert original["uuid"] in cluster.run("volume", "list", "--deleted").stdout
    cluster.run_dev("kill", "pair0-a")

    cluster.run("volume", "undelete", "data")
    restored = cluster.run_json("volume", "show", "data")
    assert restored | {"used_bytes": 0, "logical_bytes": 0} == original
    with Gateway(host, ["data"]) as gateway:
        writer.handle = gateway.connect("data")
        writer.write_batch()
        writer.verify_contents()
    assert "no deleted volume 'data'" in run_refused_command(cluster, "volume undelete data")


def test_deleted_volumes_of_one_name_are_told_apart_by_uuid(cluster):
    uuids = []
    for controller in ("pair0-a", "pair0-b", "pair0-a"):
        cluster.create_volume("data", controller=controller)
        uuids.append(cluster.run_json("volume", "show", "data")["uuid"])
        cluster.run("volume", "delete", "data")
    assert [volume["uuid"] for volume in list_deleted_volumes(cluster)] == uuids
    assert "--uuid" in run_refused_command(cluster, "volume purge data")

    cluster.run("volume", "undelete", "data")
    assert cluster.run_json("volume", "show", "data")["uuid"] == uuids[2]
    assert "--as" in run_refused_command(cluster, "volume undelete data")
    assert uuids[2] in run_refused_command(cluster, f"volume delete data --uuid {uuids[0]}")
    cluster.run("volume", "undelete", "data", "--uuid", uuids[0].upper(), "--as", "first")
    assert cluster.run_json("volume", "show", "first")["uuid"] == uuids[0]

    cluster.run("volume", "delete", "data", "--purge")
    assert [volume["uuid"] for volume in list_deleted_volumes(cluster)] == [uuids[1]]
    cluster.run("volume", "delete", "data", "--purge")
    assert list_deleted_volumes(cluster) == []
    assert "does not exist" in run_refused_command(cluster, "volume delete data --purge")


def test_full_pool_purges_a_deleted_volume_and_reports_it(unstarted_cluster, start_gateway):
    cluster = unstarted_cluster.start(pool_size="64M")
    for name in ("old", "new"):
        handle = start_gateway(cluster.create_volume(name)).connect(name)
        for index in range(48):
            handle.pwrite(bytes([index + 1]) * MEBIBYTE, index * MEBIBYTE)
        cluster.run("volume", "delete", name, "--force")
    assert [volume["name"] for volume in list_deleted_volumes(cluster)] == ["new"]
    assert "early, because the pool lacks space: old" in cluster.run(
        "events", "--type", "protection").stdout


def test_snapshot_of_a_deleted_volume_does_not_restore_its_successor(cluster):
    cluster.run("snapshot", "create", cluster.create_volume("data") + "@old")
    cluster.run("volume", "delete", "data")
    contents = write_volume(cluster, cluster.create_volume("data"))
    assert "another volume" in run_refused_command(cluster, "snapshot restore data@old --yes")
    assert read_volume(cluster, "data", len(contents)) == contents


def test_locked_snapshots_survive_every_destructive_command(unstarted_cluster):
    cluster = unstarted_cluster.start("--pairs", 2, settings={"journal.sync": "true"})
    contents = {name: write_volume(cluster, cluster.create_volume(name)) for name in ("db", "log")}
    cluster.run("group", "create", "records", "--volume", "db", "--volume", "log")
    cluster.run("snapshot", "create", "safe", "--group", "records", "--lock", "7d")
    assert "protection.max_lock" in run_refused_command(cluster, "snapshot lock db@safe --for 91d")

    cluster.run("volume", "delete", cluster.create_volume("scratch"))
    cluster.run("pair", "drain", "pair0")
    cluster.run("pair", "remove", "pair0")
    cluster.run_dev("kill", "etcd")
    shutil.rmtree(cluster.directory / "etcd")
    cluster.run_dev("start", "etcd")
    cluster.run("catalog", "rebuild")
    for command in ("snapshot delete safe --group records", "snapshot delete log@safe",
                    "snapshot lock db@safe --for 1s", "volume delete db@safe --force --purge"):
        assert "is locked until" in run_refused_command(cluster, command)
    for name in contents:
        cluster.run("volume", "delete", name, "--force", "--purge")
    cluster.run("pair", "add", "pair0")
    cluster.run("volume", "undelete", "scratch")
    run_refused_command(cluster, "pair remove pair1")

    assert all("locked_until" in snapshot for snapshot in list_snapshots(cluster))
    for name, expected in contents.items():
        cluster.run("volume", "clone", name, "--from", f"{name}@safe")
        assert read_volume(cluster, name, len(expected)) == expected


def test_lock_ends(cluster):
    cluster.run("snapshot", "create", cluster.create_volume("data") + "@brief", "--lock", "1s")
    wait_until(lambda: "locked_until" not in list_snapshots(cluster)[0], "the lock ends")
    cluster.run("snapshot", "delete", "data@brief")


def test_drain_keeps_groups_and_schedules_together(unstarted_cluster):
    cluster = unstarted_cluster.start("--pairs", 2, settings={"journal.sync": "true"})
    for index in range(4):
        volumes = [f"--volume={cluster.create_volume(f'{kind}{index}', '1G')}"
                   for kind in ("data", "log")]
        cluster.run("group", "create", f"db{index}", *volumes)
    cluster.run("schedule", "create", "daily", "--group", "db0", "--every", "1d", "--keep", 7)
    assert "--with-group" in run_refused_command(cluster, "volume move log1 --to pair1")
    assert "is in group 'db1'" in run_refused_command(cluster, "group add db2 --volume log1")
    cluster.create_volume("remote", controller="pair1-a")
    assert "already exists" in run_refused_command(cluster, "group create db0 --volume remote")
    assert "volume move" in run_refused_command(cluster, "group add db0 --volume remote")

    cluster.run("pair", "drain", "pair0")
    groups = cluster.run_json("group", "list")["groups"]
    assert [group["volumes"] for group in groups] == [[f"data{i}", f"log{i}"] for i in range(4)]
    assert all(group["pool"].startswith("pair1") for group in groups)
    assert "data0,log0" in cluster.run("schedule", "list").stdout
    assert "daily" in run_refused_command(cluster, "group delete db0")
    cluster.run("schedule", "delete", "daily")
    cluster.run("group", "delete", "db0")
    assert "does not exist" in run_refused_command(cluster, "snapshot create x --group db0")


def test_drain_moves_deleted_volumes_with_their_snapshots_and_mappings(unstarted_cluster):
    cluster = unstarted_cluster.start("--pairs", 2, settings={"journal.sync": "true"})
    register_host(cluster, "db1")
    cluster.run("volume", "delete", cluster.create_volume("data"))
    contents = write_volume(cluster, cluster.create_volume("data"))
    cluster.run("volume", "map", "data", "db1")
    cluster.run("volume", "reserve", "data")
    cluster.run("snapshot", "create", "data@first")
    uuid = cluster.run_json("volume", "show", "data")["uuid"]
    cluster.run("volume", "delete", "data")
    cluster.run("volume", "delete", cluster.create_volume("single", controller="pair0-b"))

    cluster.run("pair", "drain", "pair0")
    assert [entry["pool"][:5] for entry in list_deleted_volumes(cluster)] == ["pair1"] * 3
    assert cluster.run_json("volume", "list")["volumes"] == []
    cluster.run("volume", "undelete", "data")
    volume = cluster.run_json("volume", "show", "data")
    assert (volume["uuid"], volume["reserved"], volume["hosts"][0]["name"]) == (uuid, True, "db1")
    assert read_volume(cluster, "data", len(contents)) == contents
    cluster.run("snapshot", "restore", "data@first", "--yes")


def test_removal_of_a_pair_names_its_deleted_volumes(unstarted_cluster):
    cluster = unstarted_cluster.start("--pairs", 2)
    contents = write_volume(cluster, cluster.create_volume("data"))
    # Unlike the command, the route only stops placement, and moves nothing.
    ApiClient(cluster).send_request("POST", "/v1/pairs/pair0/drain")
    cluster.run("volume", "delete", "data")

    assert "`pairstore pair add pair0`: data" in cluster.run("pair", "remove", "pair0").stderr
    assert list_deleted_volumes(cluster) == []
    cluster.run("pair", "add", "pair0")
    cluster.run("volume", "undelete", "data")
    assert read_volume(cluster, "data", len(contents)) == contents


def test_clone_is_refreshed_in_its_own_pool_and_in_another(cluster):
    first = write_volume(cluster, cluster.create_volume("data"))
    cluster.run("snapshot", "create", "data@first")
    clones = [cluster.run_json("volume", "clone", name, "--from", "data@first", "--to", owner)
              for name, owner in (("near", "pair0-a"), ("far", "pair0-b"))]
    assert [clone["home_owner"] for clone in clones] == ["pair0-a", "pair0-b"]
    assert "data@first of 20" in cluster.run("volume", "show", "far").stdout
    assert read_volume(cluster, "far", len(first)) == first
    second = b"new!" * 1024 + first[4096:]
    write_block(cluster, "data", second[:4096], 0)
    cluster.run("snapshot", "create", "data@second")
    cluster.run("snapshot", "create", cluster.create_volume("other") + "@first")

    for clone in clones:
        name = clone["name"]
        write_block(cluster, name, b"own!" * 1024, 8192)
        assert "whose origin is" in run_refused_command(
            cluster, f"volume refresh {name} --from other@first --yes")
        with Gateway(cluster, [name]):
            assert "attached" in run_refused_command(
                cluster, f"volume refresh {name} --from data@second --yes")
        refreshed = cluster.run_json("volume", "refresh", name, "--from", "data@second", "--yes")
        assert (refreshed["uuid"], refreshed["pool"]) == (clone["uuid"], clone["pool"])
        assert refreshed["origin"]["name"] == "data@second"
        assert read_volume(cluster, name, len(second)) == second
    assert "--yes" in run_refused_command(cluster, "volume refresh near --from data@first")
    assert "no recorded origin" in run_refused_command(
        cluster, "volume refresh data --from data@first --yes")
    assert len(cluster.run_json("volume", "list")["volumes"]) == 4


def test_schedule_runs_through_a_takeover_without_a_manager(cluster):
    def list_names():
        return [snapshot["name"] for snapshot in list_snapshots(cluster, "--volume", "data")]

    cluster.create_volume("data")
    cluster.run("schedule", "create", "often", "--volume", "data", "--every", "1s", "--keep", 2)
    first_name = wait_until(list_names, "the schedule runs")[0]
    cluster.run_dev("kill", "manager", "pair0-a")
    cluster.run_dev("start", "manager")

    def has_pruned():
        result = cluster.run("snapshot", "list", expected_status=None)
        return result.stdout.count("data@often-") == 2 and first_name not in result.stdout

    wait_until(has_pruned, "retention deletes the first snapshot")
    assert list_snapshots(cluster)[0]["schedule"] == "often"


def test_invalid_schedules_are_refused(cluster):
    cluster.create_volume("data")
    for options, status, message in [
        ("--every 500ms --keep 1 --volume data", 2, "whole number of seconds"),
        ("--every 1h --keep 0 --volume data", 1, "cannot keep 0"),
        ("--every 1h --keep 1 --volume data --lock 100d", 1, "exceeds the maximum"),
        ("--every 1s --keep 1 --volume data --lock 1d", 1, "would keep more than"),
        ("--every 1h --keep 1", 1, "no volume is given"),
        ("--every 1h --keep 1 --volume absent", 1, "does not exist"),
        ("--every 1h --keep 1 --volume data --group db", 1, "not both"),
    ]:
        result = cluster.run("schedule", "create", "s", *options.split(), expected_status=status)
        assert message in result.stderr
    assert cluster.run_json("schedule", "list")["schedules"] == []
