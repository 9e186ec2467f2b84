"""Moves whose destination is lost for good, replaced by an empty pool, or removed."""

import dataclasses
import os
import shutil
import signal

import nbd
import pytest

from cluster.etcd import delete_prefix, read_prefix, write_keys
from end_to_end.moves.conftest import SETTINGS
from harness.gateway import Gateway
from harness.journal_loss import stop_controllers
from harness.moves import (VOLUME_SIZE, limit_checkpoints, list_moves, overwrite_volume,
                           roll_back_pair, start_move_and_wait_for_commit, verify_contents,
                           wait_for_only_copy)
from harness.nvme_initiator import get_namespace_id
from harness.releases import SECOND_RELEASE
from harness.stored_clusters import load_cluster
from harness.threads import freeze_process
from harness.waiting import wait_until

FORCED_CANCELLATION = ("move", "cancel", "data", "--accept-data-loss",
                       "--destination-stopped", "--timeout", "2s")


def recreate_pair(cluster, pair):
    stop_controllers(cluster, pair)
    shelves = [f"{pair}-shelf{index}" for index in range(3)]
    cluster.run_dev("kill", *shelves)
    for pattern in (f"{pair}-shelf*/*.disk", f"{pair}-?/journal"):
        for path in cluster.directory.glob(pattern):
            path.unlink()
    limit_checkpoints(cluster, pair, "0")
    cluster.run_dev("start", *shelves, f"{pair}-a", f"{pair}-b")
    make_direct_view(cluster).run("pool", "create", pair)
    cluster.wait_for_pools(state="online")


def make_direct_view(cluster):
    """Return a view whose cluster file has no managers."""
    tables = cluster.config_path.read_text().split("\n\n")
    path = cluster.directory / "direct.toml"
    path.write_text("\n\n".join(
        table for table in tables if not table.startswith(("[[managers]]", "[[etcd]]"))))
    return dataclasses.replace(cluster, host_file=path)


def start_abandoned_destination(cluster):
    """Start every node, and return the new name of the copy that the operator has given up."""
    limit_checkpoints(cluster, "pair1", "0")
    cluster.run_dev("up")

    def list_names():
        volumes = cluster.run_json("volume", "list")["volumes"]
        return [volume["name"] for volume in volumes if volume["pool"] == "pair1-a-pool0"]

    (name,) = wait_until(list_names, "the destination lists its copy")
    assert name.startswith("data-abandoned-")
    return name


@pytest.mark.parametrize("state", ["committed", "in_doubt"])
def test_operator_takes_the_volume_back_from_a_lost_destination(cluster, contents, state):
    start_move_and_wait_for_commit(cluster, "pair1" if state == "committed" else "pair0")
    assert "is online" in cluster.run(*FORCED_CANCELLATION, expected_status=1).stderr
    stop_controllers(cluster, "pair1")
    if state == "in_doubt":
        roll_back_pair(cluster, "pair0")
    assert state in cluster.run("move", "list", "--timeout", "2s", expected_status=1).stdout
    refusal = cluster.run("move", "cancel", "data", "--timeout", "2s", expected_status=1)
    assert "--accept-data-loss" in refusal.stderr

    cluster.run(*FORCED_CANCELLATION)
    assert cluster.run_json("volume", "show", "data")["pool"] == "pair0-a-pool0"
    verify_contents(cluster, contents)
    overwrite_volume(cluster, contents)
    cluster.run("takeover", "pair0-a")
    verify_contents(cluster, contents)


def test_silent_destination_is_abandoned_only_after_its_removal(cluster, contents):
    start_move_and_wait_for_commit(cluster, "pair1")
    cluster.run_dev("kill", "pair1-a-watchdog", "pair1-b-watchdog")
    cluster.run_dev("pause", "pair1-a", "pair1-b")
    assert "pair remove" in cluster.run(*FORCED_CANCELLATION, expected_status=1).stderr
    original_text = cluster.config_path.read_text()
    replacement = cluster.directory / "cluster.new"
    replacement.write_text("\n\n".join(
        table for table in original_text.split("\n\n") if 'name = "pair1' not in table))
    replacement.rename(cluster.config_path)
    try:
        cluster.run("pair", "remove", "pair1")
        cluster.run(*FORCED_CANCELLATION)
        verify_contents(cluster, contents)
    finally:
        cluster.config_path.write_text(original_text)  # `dev down` stops the listed nodes.
        cluster.run_dev("kill", "pair1-a", "pair1-b")


def test_host_never_reads_the_copy_of_a_destination_that_returns(cluster, contents):
    cluster.run("volume", "reserve", "data")
    start_move_and_wait_for_commit(cluster, "pair1")
    stop_controllers(cluster, "pair1")
    cluster.run(*FORCED_CANCELLATION)
    abandoned_contents = dict(contents)
    overwrite_volume(cluster, contents)
    copy_name = start_abandoned_destination(cluster)
    verify_contents(cluster, contents)
    verify_contents(
        cluster,
        {name.replace("data", copy_name): data for name, data in abandoned_contents.items()})

    cluster.run_dev("kill", "manager")
    verify_contents(cluster, contents)


def test_restored_catalog_does_not_prefer_an_abandoned_copy(cluster, contents):
    start_move_and_wait_for_commit(cluster, "pair1")
    stop_controllers(cluster, "pair1")
    cluster.run(*FORCED_CANCELLATION)
    overwrite_volume(cluster, contents)
    cluster.run_dev("kill", "manager")
    delete_prefix(cluster, "abandoned/")
    delete_prefix(cluster, "versions/abandoned/")
    write_keys(cluster, {"volumes/data": b"pair1-a-pool0"})
    start_abandoned_destination(cluster)
    verify_contents(cluster, contents)


def test_abandoned_copy_is_not_served_while_the_kept_one_is_offline(cluster, contents):
    start_move_and_wait_for_commit(cluster, "pair1")
    stop_controllers(cluster, "pair1")
    cluster.run(*FORCED_CANCELLATION)
    overwrite_volume(cluster, contents)
    cluster.run_dev("kill", "manager")
    stop_controllers(cluster, "pair0")
    delete_prefix(cluster, "")
    limit_checkpoints(cluster, "pair1", "0")
    cluster.run_dev("start", "manager", "pair1-a", "pair1-b")
    cluster.wait_for_pools("pair1-a", state="online")
    refusal = cluster.run("volume", "show", "data", "--timeout", "1s", expected_status=1)
    assert "is moving" in refusal.stderr

    start_abandoned_destination(cluster)
    verify_contents(cluster, contents)
    for name in sorted(contents, reverse=True):
        cluster.run("snapshot" if "@" in name else "volume", "delete", name)
    cluster.run("catalog", "rebuild")
    assert "does not exist" in cluster.run("volume", "show", "data", expected_status=1).stderr
    assert not read_prefix(cluster, "abandoned/")


def test_recreated_destination_returns_the_volume_to_the_source(cluster, contents):
    start_move_and_wait_for_commit(cluster, "pair1")
    cluster.run_dev("pause", "manager")
    recreate_pair(cluster, "pair1")
    # The new pool checkpoints beyond the journal offset that the mover is waiting for.
    direct = make_direct_view(cluster)
    with Gateway(direct, [direct.create_volume("other", "64M", "pair1-a")]) as gateway:
        handle = gateway.connect("other")
        for offset in range(0, 48 * VOLUME_SIZE, VOLUME_SIZE):
            handle.pwrite(os.urandom(VOLUME_SIZE), offset)
    direct.run("volume", "delete", "other")
    cluster.run_dev("resume", "manager")
    assert wait_for_only_copy(cluster) == "pair0-a-pool0"
    verify_contents(cluster, contents)


def create_second_pair_twice(released):
    """The pools that f8caeae creates issue the volume IDs of their predecessors."""
    released.start("--pairs", 2, pool_size="128M", settings=SETTINGS).stop()
    for path in list(released.directory.glob("pair1-*")):
        path.rename(path.with_name(f"spare-{path.name}"))
    released.run_dev("up")


def test_host_does_not_follow_a_move_to_an_unrelated_volume(unstarted_cluster):
    cluster = unstarted_cluster
    load_cluster(cluster, SECOND_RELEASE, create_second_pair_twice)
    cluster.run_dev("up")
    cluster.create_volume("data", "1M")
    with Gateway(cluster, ["data"]) as gateway:
        handle = gateway.connect("data")
        freeze_process(gateway.process)
        try:
            cluster.run("volume", "move", "data", "--to", "pair1-a")
            moved_id = get_namespace_id(cluster, "data")
            stop_controllers(cluster, "pair1", [f"pair1-shelf{index}" for index in range(3)])
            for spare_path in list(cluster.directory.glob("spare-*")):
                path = spare_path.with_name(spare_path.name.removeprefix("spare-"))
                shutil.rmtree(path)
                spare_path.rename(path)
            cluster.run_dev("up")
            names = [f"other{index}" for index in range(moved_id)]
            for name in names:
                cluster.create_volume(name, "1M", "pair1-a")
            assert get_namespace_id(cluster, names[-1]) == moved_id
        finally:
            gateway.process.send_signal(signal.SIGCONT)
        with pytest.raises(nbd.Error):
            handle.pwrite(os.urandom(VOLUME_SIZE), 0)
    verify_contents(cluster, {names[-1]: bytes(VOLUME_SIZE)})


def test_pair_is_not_removed_while_a_source_needs_its_record_of_a_move(cluster, contents):
    start_move_and_wait_for_commit(cluster, "pair0")
    cluster.run("snapshot", "delete", "data@old")
    cluster.run("volume", "delete", "data", "--purge")  # Otherwise the drain would move it.
    cluster.run("pair", "drain", "pair1")
    assert "has not ended" in cluster.run("pair", "remove", "pair1", expected_status=1).stderr
    limit_checkpoints(cluster, "pair0", "0")
    wait_until(
        lambda: cluster.run("pair", "remove", "pair1", expected_status=None).returncode == 0,
        "the end of the move permits the removal",
    )
    assert not list_moves(cluster)
