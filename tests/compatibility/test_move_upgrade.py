"""Moves that an earlier release has begun, and moves in a cluster with both releases."""

import pytest

from harness.disk_files import has_contents, write_contents
from harness.gateway import Gateway
from harness.pairs import list_pair_nodes
from harness.releases import BUILT_RELEASES, FIRST_RELEASE, SECOND_RELEASE, STORED_RELEASES
from harness.stored_clusters import load_cluster, make_pattern
from harness.units import MIB
from harness.waiting import wait_until
from harness.writer import VerifyingWriter


@pytest.fixture
def released(unstarted_released):
    return unstarted_released.start("--pairs", 2, settings={"checkpoint.interval": "1h"})


def upgrade_nodes(released, cluster, *nodes):
    released.run_dev("kill", *nodes)
    cluster.run_dev("start", *nodes)


@pytest.mark.parametrize("built_release", BUILT_RELEASES)
def test_move_in_progress_finishes_after_the_upgrade(unstarted_cluster, released):
    cluster = unstarted_cluster
    with Gateway(released, [released.create_volume("data")]) as gateway:
        writer = VerifyingWriter(gateway.connect("data"))
        writer.write_batch(400)
        released.run("snapshot", "create", "data@old")
        snapshot_contents = bytes(writer.expected_contents)
        writer.start_load()
        released.run("volume", "move", "data", "--to=pair1-a", "--max-bandwidth=1M", "--no-wait")
        wait_until(lambda: released.run_json("move", "list")["moves"][0]["copied_bytes"])
        released.run_dev("kill", "manager", *list_pair_nodes("pair0"), *list_pair_nodes("pair1"))
        cluster.run_dev("up")

        wait_until(lambda: not cluster.run_json("move", "list")["moves"], "the move ends", 180)
        assert cluster.run_json("volume", "show", "data")["pool"] == "pair1-a-pool0"
        writer.wait_for_progress()
        writer.verify_contents()
    with Gateway(cluster, ["data@old"]) as gateway:
        assert gateway.connect("data@old").pread(len(snapshot_contents), 0) == snapshot_contents


def begin_move(released):
    released.start("--pairs", 2, settings={"checkpoint.interval": "1h"})
    released.create_volume("data")
    for name in ("data@old", "data"):
        with Gateway(released, ["data"]) as gateway:
            write_contents(gateway.connect("data"), make_pattern(name, 4 * MIB))
        if "@" in name:
            released.run("snapshot", "create", name)
    released.run("volume", "move", "data", "--to=pair1-a", "--max-bandwidth=1M", "--no-wait")
    wait_until(lambda: released.run_json("move", "list")["moves"][0]["copied_bytes"])
    released.run_dev("kill", "manager", *list_pair_nodes("pair0"), *list_pair_nodes("pair1"))


@pytest.mark.parametrize("release", STORED_RELEASES)
def test_stored_move_finishes_after_the_upgrade(unstarted_cluster, release):
    cluster = unstarted_cluster
    load_cluster(cluster, release, begin_move)
    cluster.run_dev("up")
    wait_until(lambda: not cluster.run_json("move", "list")["moves"], "the move ends", 180)
    assert cluster.run_json("volume", "show", "data")["pool"] == "pair1-a-pool0"
    for name in ("data@old", "data"):
        assert has_contents(cluster, name, make_pattern(name, 4 * MIB))


def take_unrecorded_group(released, *names):
    released.start("--pairs", 2, settings={"checkpoint.interval": "1h"})
    for name in names:
        released.create_volume(name, "32M")
    released.run("snapshot", "create", "nightly", *(f"--volume={name}" for name in names))
    released.run_dev("kill", "manager", *list_pair_nodes("pair0"), *list_pair_nodes("pair1"))


def upgrade_with_unrecorded_group(cluster, release, *names):
    load_cluster(cluster, release, take_unrecorded_group, *names)
    cluster.run_dev("up")
    wait_until(lambda: not cluster.run("move", "list", expected_status=None).returncode)


@pytest.mark.parametrize("release", [FIRST_RELEASE, SECOND_RELEASE])
def test_unrecorded_groups_warn_and_drain_together(unstarted_cluster, release):
    cluster = unstarted_cluster
    upgrade_with_unrecorded_group(cluster, release, "data", "log", "index")
    assert cluster.run("snapshot", "list").stdout.count("unknown") == 3

    warning = cluster.run("volume", "move", "index", "--to", "pair1").stderr
    assert "may separate" in warning and "data log" in warning
    drain = cluster.run("pair", "drain", "pair0")
    assert "moved data,log to pool pair1" in drain.stdout and "warning" not in drain.stderr


def test_drain_splits_an_unrecorded_group_that_does_not_fit(unstarted_cluster):
    cluster = unstarted_cluster
    upgrade_with_unrecorded_group(cluster, SECOND_RELEASE, "archive", "data", "log")
    cluster.run("snapshot", "create", "recorded", "--volume=data", "--volume=log")
    cluster.run("volume", "reserve", "archive")
    for pool in ("pair1-a", "pair1-b"):
        cluster.run("volume", "create", f"{pool}-filler", "--size=500M", "--reserve",
                    "--controller", pool)

    drain = cluster.run("pair", "drain", "pair0", expected_status=1)
    assert "moving archive,data,log separately" in drain.stderr
    assert "moved data,log to pool pair1" in drain.stdout and "archive" not in drain.stdout

    for pool in ("pair1-a", "pair1-b"):
        cluster.run("volume", "reserve", f"{pool}-filler", "--off")
    assert "moved archive to pool pair1" in cluster.run("pair", "drain", "pair0").stdout


@pytest.mark.parametrize("upgrades_manager", [False, True])
def test_recorded_group_moves_to_an_older_pair_and_back(unstarted_cluster, released,
                                                        upgrades_manager):
    cluster = unstarted_cluster
    upgrade_nodes(released, cluster, *list_pair_nodes("pair0"),
                  *(["manager"] if upgrades_manager else []))
    cluster.wait_for_pools(state="online", mirror_state="in_sync")
    wait_until(lambda: not cluster.run("move", "list", expected_status=None).returncode)
    names = [cluster.create_volume(name, "1M") for name in ("data", "log")]
    cluster.run("snapshot", "create", "nightly", *(f"--volume={name}" for name in names))
    cluster.run("volume", "move", *names, "--to", "pair1")
    # The older controllers must be able to load the checkpoint with the snapshots.
    released.run_dev("kill", *list_pair_nodes("pair1"))
    released.run_dev("start", *list_pair_nodes("pair1"))
    cluster.wait_for_pools(state="online")
    if upgrades_manager:
        refusal = cluster.run("volume", "move", *names, "--to", "pair0", expected_status=1)
        assert "upgrade its pair first" in refusal.stderr
        upgrade_nodes(released, cluster, *list_pair_nodes("pair1"))
        cluster.wait_for_pools(state="online")
    cluster.run("volume", "move", *names, "--to", "pair0")
    assert len(cluster.run_json("snapshot", "list")["snapshots"]) == 2


def test_older_pair_gets_uncompressed_volumes(unstarted_cluster, released):
    cluster = unstarted_cluster
    cluster.compression = None
    upgrade_nodes(released, cluster, *list_pair_nodes("pair0"), "manager")
    cluster.wait_for_pools(state="online", mirror_state="in_sync")
    cluster.create_volume("probe", "1M")
    wait_until(lambda: not cluster.run("snapshot", "create", "probe@locked", "--lock", "1h",
                                       expected_status=None).returncode, "pair0 is at level 5")
    contents = b"record" * (MIB // 4)
    with Gateway(cluster, [cluster.create_volume("data", len(contents))]) as gateway:
        handle = gateway.connect("data")
        handle.pwrite(contents, 0)
        handle.shutdown()
    assert cluster.run_json("volume", "show", "data")["compression"] == "auto"
    cluster.run("snapshot", "create", "data@nightly")
    cluster.run("volume", "move", "data", "--to", "pair1")
    cluster.create_volume("new", "1M", "pair1-a")
    cluster.run("bench", "--size=1M", "--duration=100ms")

    # The older controllers must be able to load the checkpoint with these volumes.
    released.run_dev("kill", *list_pair_nodes("pair1"))
    released.run_dev("start", *list_pair_nodes("pair1"))
    cluster.wait_for_pools(state="online")
    for name in ("data", "new"):
        assert cluster.run_json("volume", "show", name)["compression"] == "off"
    with Gateway(cluster, ["data"], "--read-only") as gateway:
        assert gateway.connect("data").pread(len(contents), 0) == contents
