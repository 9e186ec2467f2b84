"""Steps of the tests that interrupt a move of the volume `data` from pair0 to pair1."""

import os

from harness.cluster import Cluster, JsonObject
from harness.gateway import Gateway
from harness.journal_loss import list_controllers, lose_journals
from harness.waiting import wait_until

VOLUME_SIZE = 1 << 20


def list_moves(cluster: Cluster) -> list[JsonObject]:
    return list(cluster.run_json("move", "list")["moves"])


def wait_for_awaited_host(cluster: Cluster, host: str) -> None:
    """Wait until the only move is ready for its cutover, but for a path of host."""
    wait_until(lambda: [move["awaited_hosts"] for move in list_moves(cluster)] == [[host]],
               f"the move waits for {host}")


def wait_for_end_of_moves(cluster: Cluster, volume: str, expected_pool: str) -> None:
    wait_until(lambda: not list_moves(cluster), "the move ends")
    assert cluster.run_json("volume", "show", volume)["pool"] == expected_pool


def limit_checkpoints(cluster: Cluster, pair: str, rate: str) -> None:
    shelves = [f"{pair}-shelf{index}" for index in range(3)]

    def count_changes(shelf: str) -> int:
        return cluster.read_logs()[shelf].count("writes are limited")

    counts = {shelf: count_changes(shelf) for shelf in shelves}
    cluster.run_dev("throttle", *shelves, "--rate", rate)
    if rate != "0":
        wait_until(lambda: all(count_changes(shelf) > count for shelf, count in counts.items()))


def roll_back_pair(cluster: Cluster, pair: str, *further_victims: str) -> None:
    lose_journals(cluster, pair=pair, further_nodes=further_victims)
    controllers = list_controllers(pair)
    limit_checkpoints(cluster, pair, "0")
    cluster.run_dev("start", *controllers)
    for failed_controller in controllers:
        cluster.run("takeover", failed_controller, "--accept-data-loss")


def start_move_and_wait_for_commit(cluster: Cluster, slow_pair: str) -> None:
    """Return once the destination serves the volume. slow_pair cannot checkpoint that."""
    # The move needs a checkpoint of pair1 to be prepared, and then one of pair0 to commit.
    limit_checkpoints(cluster, "pair1", "1")
    cluster.run("volume", "move", "data", "--to", "pair1-a", "--max-bandwidth", "400K", "--no-wait")
    wait_until(lambda: int(list_moves(cluster)[0]["copied_bytes"]), "the move copies")
    limit_checkpoints(cluster, "pair0", "1")
    limit_checkpoints(cluster, "pair1", "0")
    wait_until(lambda: bool(list_moves(cluster)[0]["prepared"]), "the move is prepared")
    cluster.run_dev("pause", "manager")
    limit_checkpoints(cluster, "pair0", "0")
    for controller in ("pair0-a", "pair1-a"):
        cluster.wait_for_pools(controller, state="online", journal_used_bytes=0)
    limit_checkpoints(cluster, slow_pair, "1")
    cluster.run_dev("resume", "manager")
    wait_until(lambda: str(cluster.run_json("volume", "show", "data")["pool"]) == "pair1-a-pool0")
    states = [move["state"] for move in list_moves(cluster)]
    assert states == ["committed"], states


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
