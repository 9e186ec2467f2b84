"""Several rollbacks, moves or failures around one move."""

import os
import shutil

import pytest

from harness.gateway import Gateway
from harness.moves import (
    VOLUME_SIZE,
    list_moves,
    overwrite_volume,
    roll_back_pair,
    start_move_and_wait_for_commit,
    verify_contents,
    wait_for_only_copy,
)
from harness.waiting import wait_until


@pytest.mark.parametrize("slow_pair", ["pair0", "pair1"])
@pytest.mark.parametrize("victim", ["manager", "etcd"])
def test_both_pools_are_rolled_back_twice_in_the_cutover(cluster, contents, slow_pair, victim):
    start_move_and_wait_for_commit(cluster, slow_pair)
    roll_back_pair(cluster, slow_pair, victim)
    other_pair = "pair1" if slow_pair == "pair0" else "pair0"
    for pair in (other_pair, slow_pair, other_pair):
        roll_back_pair(cluster, pair)
    cluster.run_dev("up")
    wait_for_only_copy(cluster)
    verify_contents(cluster, contents)


@pytest.mark.parametrize("pairs", [("pair0", "pair1"), ("pair1", "pair0")])
def test_rollback_after_a_drain_and_a_move_back(cluster, contents, pairs):
    cluster.run("volume", "clone", "copy", "--from", "data@old")
    cluster.create_volume("log", "1M")
    contents.update({"copy": contents["data@old"], "log": bytes(VOLUME_SIZE)})
    for name in ("first", "second"):
        overwrite_volume(cluster, contents)
        cluster.run("snapshot", "create", name, "--volume", "data", "--volume", "log")
        contents.update({f"{volume}@{name}": contents[volume] for volume in ("data", "log")})
    cluster.run("pair", "drain", "pair0")
    cluster.run("pair", "add", "pair0")
    overwrite_volume(cluster, contents)
    cluster.run("volume", "move", "data", "log", "--to", "pair0-a")
    roll_back_pair(cluster, pairs[0], "manager")
    roll_back_pair(cluster, pairs[1])
    verify_contents(cluster, contents)
    cluster.run_dev("up")
    wait_until(lambda: not list_moves(cluster), "the moves end")
    volumes = cluster.run_json("volume", "list")["volumes"]
    assert [(volume["name"], volume["pool"][:5]) for volume in volumes] == [
        ("copy", "pair1"), ("data", "pair0"), ("log", "pair0")]
    verify_contents(cluster, contents)


def test_attached_host_keeps_its_writes_through_a_rollback_of_the_source(cluster, contents):
    with Gateway(cluster, ["data"]) as gateway:
        handle = gateway.connect("data")
        start_move_and_wait_for_commit(cluster, "pair0")
        handle.pwrite(os.urandom(VOLUME_SIZE), 0)
        roll_back_pair(cluster, "pair0")
        contents["data"] = os.urandom(VOLUME_SIZE)
        handle.pwrite(contents["data"], 0)
        assert wait_for_only_copy(cluster) == "pair1-a-pool0"
    verify_contents(cluster, contents)


@pytest.mark.parametrize("has_backup", [False, True])
def test_catalog_is_lost_together_with_the_commit(cluster, contents, has_backup):
    directory, backup = cluster.directory / "etcd", cluster.directory / "etcd-backup"
    cluster.run_dev("kill", "etcd")
    shutil.copytree(directory, backup)
    cluster.run_dev("up")
    start_move_and_wait_for_commit(cluster, "pair0")
    roll_back_pair(cluster, "pair0", "manager", "etcd")
    overwrite_volume(cluster, contents)
    shutil.rmtree(directory)
    if has_backup:
        backup.rename(directory)
    cluster.run_dev("up")
    verify_contents(cluster, contents)
    assert wait_for_only_copy(cluster) == "pair1-a-pool0"
