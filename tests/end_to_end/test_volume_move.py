"""`volume move` and `pair drain` between the real processes of two pairs."""

from concurrent.futures import ThreadPoolExecutor
from typing import Callable

import pytest

from harness.bench_process import BenchProcess
from harness.cluster import Cluster, JsonObject
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.moves import wait_for_awaited_host, wait_for_end_of_moves
from harness.nvme_initiator import SUCCESS, NvmeInitiator, get_namespace_id
from harness.waiting import wait_until
from harness.writer import VerifyingWriter


@pytest.fixture
def cluster(unstarted_cluster: Cluster) -> Cluster:
    return unstarted_cluster.start("--pairs", 2)


def list_moves(cluster: Cluster) -> list[JsonObject]:
    return list(cluster.run_json("move", "list")["moves"])


def get_pool(cluster: Cluster, volume: str) -> str:
    return str(cluster.run_json("volume", "show", volume)["pool"])


def start_slow_move(cluster: Cluster, bandwidth: str) -> JsonObject:
    move = cluster.run_json(
        "volume", "move", "data", "--to", "pair1-a", "--max-bandwidth", bandwidth, "--no-wait"
    )
    wait_until(lambda: all(entry["total_bytes"] for entry in list_moves(cluster)), "it copies")
    return move


def test_verified_load_follows_repeated_moves(cluster: Cluster) -> None:
    volumes = [cluster.create_volume(name, "32M") for name in ("data", "log")]
    with BenchProcess(cluster, *volumes, hosts=2, read_fraction=0.3, duration="10m") as bench:
        for pair in ("pair1", "pair0", "pair1"):
            move = cluster.run_json("volume", "move", *volumes, "--to", pair)
            assert move["state"] == "finished" and move["destination"].startswith(pair)
            assert {get_pool(cluster, name) for name in volumes} == {move["destination"]}
        bench.stop()


def test_move_survives_kills_of_both_owners_and_the_manager(
    cluster: Cluster, start_gateway: Callable[..., Gateway]
) -> None:
    writer = VerifyingWriter(start_gateway(cluster.create_volume("data")).connect("data"))
    snapshots = {}
    for name in ("first", "second"):
        writer.write_batch(400)
        cluster.run("snapshot", "create", name, "--volume", "data")
        snapshots[f"data@{name}"] = bytes(writer.expected_contents)
    attached_snapshot = start_gateway("data@first").connect("data@first")
    writer.start_load()
    move = start_slow_move(cluster, "1M")
    for node in ("pair0-a", "pair1-a", "manager"):
        assert [entry["state"] for entry in list_moves(cluster)] == ["copying"]
        cluster.run_dev("kill", node)
        writer.wait_for_progress()
    cluster.run_dev("start", "manager")
    wait_until(lambda: not list_moves(cluster), "the move ends", timeout=180)
    assert get_pool(cluster, "data") == move["destination"]

    cluster.run_dev("kill", "manager")
    writer.wait_for_progress()
    writer.verify_contents()
    handles = [attached_snapshot, start_gateway("data@second").connect("data@second")]
    for handle, expected in zip(handles, snapshots.values()):
        assert handle.pread(len(expected), 0) == expected


def test_registered_host_keeps_its_claim_and_releases_it(cluster: Cluster) -> None:
    owner = register_host(cluster, "db1", cluster.create_volume("data"))
    standby = register_host(cluster, "db2", "data")
    with Gateway(owner, ["data"]) as gateway:
        writer = VerifyingWriter(gateway.connect("data"))
        writer.start_load()
        cluster.run("volume", "move", "data", "--to", "pair1")
        socket_path = gateway.socket_path.with_name("standby.sock")
        refusal = standby.run("attach", "data", "--socket", socket_path, expected_status=1)
        assert "'db1'" in refusal.stderr
        writer.wait_for_progress()
        writer.stop_load()
    with Gateway(standby, ["data"]) as gateway:
        writer.handle = gateway.connect("data")
        writer.verify_contents()


def test_uuid_and_fences_move_with_the_volume(cluster: Cluster) -> None:
    fenced = register_host(cluster, "db1", cluster.create_volume("data"))
    successor = register_host(cluster, "db2", "data")
    with Gateway(fenced, ["data"]), Gateway(successor, ["data"], "--force"):
        pass
    before = cluster.run_json("volume", "show", "data")
    cluster.run("volume", "move", "data", "--to", "pair1")
    after = cluster.run_json("volume", "show", "data")
    assert (after["uuid"], after["fences"]) == (before["uuid"], ["db1"])

    socket_path = cluster.directory / "fenced.sock"
    refusal = fenced.run("attach", "data", "--socket", socket_path, expected_status=1)
    assert "has been fenced" in refusal.stderr
    cluster.run("volume", "unfence", "data", "db1")
    with Gateway(fenced, ["data"]) as gateway:
        VerifyingWriter(gateway.connect("data")).write_batch(10)


def test_catalog_commands_succeed_during_cutovers(cluster: Cluster) -> None:
    cluster.create_volume("data")

    def move_repeatedly() -> None:
        for pair in ("pair1", "pair0") * 10:
            cluster.run("volume", "move", "data", "--to", pair)

    with ThreadPoolExecutor() as executor:
        moves = executor.submit(move_repeatedly)
        while not moves.done():
            cluster.run("volume", "resize", "data", "--size", "64M")
            duplicate = cluster.run("volume", "create", "data", "--size", "1M", expected_status=1)
            assert "already exists" in duplicate.stderr
        moves.result()


def test_listings_clones_and_snapshots_find_volumes_during_cutovers(cluster: Cluster) -> None:
    volumes = [cluster.create_volume(name, "1M") for name in ("data", "log")]
    group = ("--volume", "data", "--volume", "log")
    cluster.run("snapshot", "create", "nightly", *group)
    host = register_host(cluster, "db1", "log")

    def move_repeatedly() -> None:
        for pair in ("pair1", "pair0") * 15:
            cluster.run("volume", "move", *volumes, "--to", pair)

    def check_listings() -> None:
        names = [volume["name"] for volume in cluster.run_json("volume", "list")["volumes"]]
        assert [name for name in names if name != "copy"] == volumes
        snapshots = cluster.run_json("snapshot", "list")["snapshots"]
        assert [entry["volume"] for entry in snapshots if entry["name"] == "nightly"] == volumes

    def check_listing_of_host() -> None:
        assert [volume["name"] for volume in host.run_json("volume", "list")["volumes"]] == ["log"]

    def clone_snapshot() -> None:
        cluster.run("volume", "clone", "copy", "--from", "data@nightly")
        cluster.run("volume", "delete", "copy")

    def snapshot_group() -> None:
        cluster.run("snapshot", "create", "hourly", *group)
        cluster.run("snapshot", "delete", "hourly", *group)

    def repeat_during_moves(action: Callable[[], None]) -> None:
        while not moves.done():
            action()

    actions = (check_listings, check_listing_of_host, clone_snapshot, snapshot_group)
    with ThreadPoolExecutor(max_workers=len(actions) + 1) as executor:
        moves = executor.submit(move_repeatedly)
        list(executor.map(repeat_during_moves, actions))
        moves.result()


def test_move_does_not_separate_volumes_that_are_snapshotted_together(
    cluster: Cluster, start_gateway: Callable[..., Gateway]
) -> None:
    for name in ("data", "log", "index"):
        cluster.create_volume(name)
    VerifyingWriter(start_gateway("data").connect("data")).write_batch(50)
    cluster.run("snapshot", "create", "first", "--volume", "log", "--volume", "index")
    refusal = cluster.run("volume", "move", "log", "--to", "pair1", expected_status=1)
    assert "snapshotted together" in refusal.stderr and "index" in refusal.stderr

    move = start_slow_move(cluster, "128K")
    cluster.run("snapshot", "create", "second", "--volume", "data", "--volume", "log")
    wait_until(lambda: not list_moves(cluster), "the move is cancelled")
    assert get_pool(cluster, "data") == move["source"]
    refusal = cluster.run("volume", "move", "data", "--to", "pair1", expected_status=1)
    assert "index log" in refusal.stderr
    cluster.run("volume", "move", "data", "log", "index", "--to", "pair1")


@pytest.mark.parametrize("has_takeover", [False, True])
def test_move_waits_while_an_nvme_host_reconnects(
    cluster: Cluster, has_takeover: bool
) -> None:
    host = NvmeInitiator(cluster, "db1", cluster.create_volume("data"))
    namespace_id = get_namespace_id(cluster, "data")
    path = host.connect_path("pair0-a")
    assert path.write_sector(namespace_id, b"1") == SUCCESS
    path.drop_connections()
    if has_takeover:
        cluster.run("takeover", "pair0-a")
    cluster.run("volume", "move", "data", "--to", "pair1-a", "--no-wait")
    wait_for_awaited_host(cluster, "db1")

    path = host.connect_path("pair0-b" if has_takeover else "pair0-a")
    assert path.write_sector(namespace_id, b"2") == SUCCESS
    path.disconnect()
    wait_for_end_of_moves(cluster, "data", "pair1-a-pool0")


def test_cancelled_move_frees_the_destination(
    cluster: Cluster, start_gateway: Callable[..., Gateway]
) -> None:
    writer = VerifyingWriter(start_gateway(cluster.create_volume("data")).connect("data"))
    writer.write_batch(1000)
    move = start_slow_move(cluster, "64K")
    wait_until(lambda: cluster.get_pools("pair1-a")[0]["used_bytes"], "the copy uses space")
    assert cluster.run_json("volume", "move", "data", "--to=pair1", "--no-wait")["id"] == move["id"]
    cluster.run("move", "cancel", "data")
    cluster.wait_for_pools("pair1-a", used_bytes=0)
    assert not list_moves(cluster) and get_pool(cluster, "data") == move["source"]
    writer.verify_contents()


def test_drain_keeps_snapshot_groups_together_and_idle_hosts_attached(
    cluster: Cluster, start_gateway: Callable[..., Gateway]
) -> None:
    for name in ("data", "log", "deleted"):
        cluster.create_volume(name)
    cluster.run("snapshot", "create", "both", "--volume", "data", "--volume", "log")
    cluster.run("snapshot", "create", "kept", "--volume", "deleted")
    cluster.run("volume", "delete", "deleted")
    writer = VerifyingWriter(start_gateway("data").connect("data"))
    writer.write_batch()
    assert "moved data,log to pool pair1" in cluster.run("pair", "drain", "pair0").stdout
    cluster.run("pair", "remove", "pair0")
    for node in ("pair0-a-watchdog", "pair0-b-watchdog", "pair0-a", "pair0-b"):
        cluster.run_dev("kill", node)
    writer.verify_contents()
    assert len(cluster.run_json("snapshot", "list")["snapshots"]) == 3
    assert "last active pair" in cluster.run("pair", "drain", "pair1", expected_status=1).stderr


def test_invalid_moves_are_explained(cluster: Cluster) -> None:
    cluster.create_volume("data")
    cluster.create_volume("other", controller="pair0-b")
    for arguments, message in (
        ("volume move absent --to pair1", "does not exist"),
        ("volume move data --to nowhere", "not an active pair"),
        ("volume move data --to pair0", "already in pool"),
        ("volume move data other --to pair1", "handle them separately"),
        ("volume move data@old --to pair1", "is invalid"),
        ("move cancel data", "no pool reports a move"),
    ):
        assert message in cluster.run(*arguments.split(), expected_status=1).stderr
