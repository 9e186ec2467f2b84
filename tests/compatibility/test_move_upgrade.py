"""Moves that an earlier release has begun, and moves in a cluster with both releases."""

import pytest

from harness.gateway import Gateway
from harness.releases import ONLY_FIRST_RELEASE
from harness.waiting import wait_until
from harness.writer import VerifyingWriter

NODE_SUFFIXES = ("a-watchdog", "b-watchdog", "a", "b", "shelf0", "shelf1", "shelf2")


@pytest.fixture
def released(unstarted_released):
    return unstarted_released.start("--pairs", 2, settings={"checkpoint.interval": "1h"})


def upgrade_nodes(released, cluster, *nodes):
    released.run_dev("kill", *nodes)
    cluster.run_dev("start", *nodes)


def list_pair_nodes(pair):
    return [f"{pair}-{suffix}" for suffix in NODE_SUFFIXES]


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


@ONLY_FIRST_RELEASE
def test_moves_are_refused_until_both_pairs_and_the_manager_are_upgraded(unstarted_cluster,
                                                                         released):
    cluster = unstarted_cluster
    released.create_volume("old", controller="pair1-a")
    released.create_volume("new")

    def get_refusal(view, volume, pair):
        return view.run("volume", "move", volume, "--to", pair, expected_status=1).stderr

    upgrade_nodes(released, cluster, *list_pair_nodes("pair0"))
    cluster.wait_for_pools(state="online")
    assert "upgrade the managers" in get_refusal(released, "new", "pair1")
    assert "upgrade the managers" in get_refusal(released, "old", "pair0")

    upgrade_nodes(released, cluster, "manager")
    wait_until(lambda: not cluster.run("move", "list", expected_status=None).returncode)
    assert "upgrade its pair" in get_refusal(cluster, "new", "pair1")
    assert "upgrade its pair" in get_refusal(cluster, "old", "pair0")
