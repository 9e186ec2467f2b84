"""Moves whose source or destination loses both journals."""

import os
import signal

import pytest

from harness.cluster import Cluster, JsonObject
from harness.gateway import Gateway
from harness.waiting import wait_until

VOLUME_SIZE = 1 << 20
# Only the checkpoints that a move requests take place, and a throttled shelf stays in use.
SETTINGS = {"checkpoint.interval": "10m", "detection.shelf_timeout": "10s"}


@pytest.fixture
def cluster(unstarted_cluster: Cluster) -> Cluster:
    return unstarted_cluster.start("--pairs", 2, pool_size="128M", settings=SETTINGS)


@pytest.fixture
def contents(cluster: Cluster) -> dict[str, bytes]:
    """Fill a volume of pair0 and take a snapshot of it. Return their contents by name."""
    cluster.create_volume("data", "1M")
    expected = {name: os.urandom(VOLUME_SIZE) for name in ("data@old", "data")}
    with Gateway(cluster, ["data"]) as gateway:
        handle = gateway.connect("data")
        handle.pwrite(expected["data@old"], 0)
        cluster.run("snapshot", "create", "data@old")
        handle.pwrite(expected["data"], 0)
        handle.shutdown()
    return expected


def list_moves(cluster: Cluster) -> list[JsonObject]:
    return list(cluster.run_json("move", "list")["moves"])


def limit_checkpoints(cluster: Cluster, pair: str, rate: str) -> None:
    shelves = [f"{pair}-shelf{index}" for index in range(3)]

    def count_changes(shelf: str) -> int:
        return cluster.read_logs()[shelf].count("writes are limited")

    counts = {shelf: count_changes(shelf) for shelf in shelves}
    cluster.run_dev("throttle", *shelves, "--rate", rate)
    if rate != "0":
        wait_until(lambda: all(count_changes(shelf) > count for shelf, count in counts.items()))


def stop_controllers(cluster: Cluster, pair: str) -> None:
    cluster.run_dev("kill", *(f"{pair}-{node}" for node in ("a-watchdog", "b-watchdog", "a", "b")))


def roll_back_pair(cluster: Cluster, pair: str, *further_victims: str) -> None:
    stop_controllers(cluster, pair)
    if further_victims:
        cluster.run_dev("kill", *further_victims)
    controllers = (f"{pair}-a", f"{pair}-b")
    for controller in controllers:
        (cluster.directory / controller / "journal").unlink()
    limit_checkpoints(cluster, pair, "0")
    cluster.run_dev("start", *controllers)
    for failed_controller in controllers:
        cluster.run("takeover", failed_controller, "--accept-data-loss")


def start_move_and_wait_for_commit(cluster: Cluster, slow_pair: str) -> None:
    """Return once the destination serves the volume. slow_pair cannot checkpoint that."""
    cluster.run("volume", "move", "data", "--to", "pair1-a", "--max-bandwidth", "400K", "--no-wait")
    wait_until(lambda: list_moves(cluster)[0]["copied_bytes"], "the move copies")
    limit_checkpoints(cluster, "pair0", "1")
    wait_until(lambda: list_moves(cluster)[0]["prepared"], "the move waits for a checkpoint")
    cluster.run_dev("pause", "manager")
    limit_checkpoints(cluster, "pair0", "0")
    for controller in ("pair0-a", "pair1-a"):
        cluster.wait_for_pools(controller, state="online", journal_used_bytes=0)
    limit_checkpoints(cluster, slow_pair, "1")
    cluster.run_dev("resume", "manager")
    wait_until(lambda: cluster.run_json("volume", "show", "data")["pool"] == "pair1-a-pool0")
    assert [move["state"] for move in list_moves(cluster)] == ["committed"]


def verify_contents(cluster: Cluster, expected: dict[str, bytes]) -> None:
    with Gateway(cluster, list(expected)) as gateway:
        for name, data in expected.items():
            assert gateway.connect(name).pread(VOLUME_SIZE, 0) == data, name


def wait_for_only_copy(cluster: Cluster) -> str:
    """Wait until no move is left, and return the one pool that has the volume and its snapshot."""
    wait_until(lambda: not list_moves(cluster), "the move ends")
    (volume,) = cluster.run_json("volume", "list")["volumes"]
    (snapshot,) = cluster.run_json("snapshot", "list")["snapshots"]
    assert snapshot["pool"] == volume["pool"] == cluster.run_json("volume", "show", "data")["pool"]
    return str(volume["pool"])


def overwrite_volume(cluster: Cluster, expected: dict[str, bytes]) -> None:
    expected["data"] = os.urandom(VOLUME_SIZE)
    with Gateway(cluster, ["data"]) as gateway:
        gateway.connect("data").pwrite(expected["data"], 0)


@pytest.mark.parametrize("pair", ["pair0", "pair1"])
def test_rollback_as_the_move_returns(
    cluster: Cluster, contents: dict[str, bytes], pair: str
) -> None:
    limit_checkpoints(cluster, pair, "1M")
    move = cluster.run_json("volume", "move", "data", "--to", "pair1-a")
    roll_back_pair(cluster, pair, "manager")
    verify_contents(cluster, contents)
    overwrite_volume(cluster, contents)
    verify_contents(cluster, contents)
    cluster.run_dev("start", "manager")
    assert wait_for_only_copy(cluster) == move["destination"]


def test_rollback_of_the_destination_in_the_cutover(
    cluster: Cluster, contents: dict[str, bytes]
) -> None:
    with Gateway(cluster, ["data"]) as gateway:
        handle = gateway.connect("data")
        gateway.process.send_signal(signal.SIGSTOP)  # So that it stays with the source.
        try:
            start_move_and_wait_for_commit(cluster, "pair1")
            roll_back_pair(cluster, "pair1")
        finally:
            gateway.process.send_signal(signal.SIGCONT)
        assert handle.pread(VOLUME_SIZE, 0) == contents["data"]
        assert wait_for_only_copy(cluster) == "pair0-a-pool0"
        cluster.run("volume", "move", "data", "--to", "pair1-a")
        assert handle.pread(VOLUME_SIZE, 0) == contents["data"]
    verify_contents(cluster, contents)


def test_source_withholds_its_copy_after_a_rollback_in_the_cutover(
    cluster: Cluster, contents: dict[str, bytes]
) -> None:
    start_move_and_wait_for_commit(cluster, "pair0")
    roll_back_pair(cluster, "pair0", "manager")
    overwrite_volume(cluster, contents)

    stop_controllers(cluster, "pair1")
    socket_path = cluster.directory / "refused.sock"
    refusal = cluster.run("attach", "data", "--socket", socket_path, expected_status=1)
    assert "does not exist" not in refusal.stderr

    cluster.run_dev("up")
    assert wait_for_only_copy(cluster) == "pair1-a-pool0"
    verify_contents(cluster, contents)
    cluster.wait_for_pools("pair0-a", used_bytes=0)


@pytest.mark.parametrize("pair", ["pair0", "pair1"])
def test_rollback_in_the_copy_cancels_the_move(
    cluster: Cluster, contents: dict[str, bytes], pair: str
) -> None:
    arguments = ("volume", "move", "data", "--to", "pair1-a")
    cluster.run(*arguments, "--max-bandwidth", "64K", "--no-wait")
    wait_until(lambda: list_moves(cluster)[0]["copied_bytes"], "the move copies")
    roll_back_pair(cluster, pair)
    assert wait_for_only_copy(cluster) == "pair0-a-pool0"
    verify_contents(cluster, contents)

    cluster.run(*arguments)
    assert wait_for_only_copy(cluster) == "pair1-a-pool0"
    verify_contents(cluster, contents)
