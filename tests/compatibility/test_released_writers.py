"""The clients and journals of earlier releases under the writer rules of this release."""

import contextlib
import dataclasses
import shutil
import signal
from pathlib import Path

import pytest

from end_to_end.test_writers import ReconnectingClient
from harness.cluster import PAIR_NODES
from harness.gateway import Gateway
from harness.hosts import get_host_view, register_host
from harness.releases import BUILT_RELEASES, FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE
from harness.stored_clusters import load_cluster, make_stored_machine

SECTOR_SIZE = 512
SETTINGS = {"giveback.automatic": False, "checkpoint.interval": "1h"}


def write_sector(handle, character):
    handle.pwrite(character.encode() * SECTOR_SIZE, 0)


def upgrade_cluster(released, cluster):
    released.stop()
    cluster.run_dev("up")
    cluster.wait_for_pools(state="online", mirror_state="in_sync", takeover_possible=True)
    return cluster


@contextlib.contextmanager
def restore_socket_directory(socket_path):
    """A claim names the socket of its gateway, which was in a temporary directory."""
    Path(socket_path).parent.mkdir(exist_ok=True)
    try:
        yield Path(socket_path)
    finally:
        shutil.rmtree(Path(socket_path).parent)


def change_volumes_under_a_gateway(released, stop_kind):
    """Later releases refuse these commands, or fence the gateway. Return its socket's path."""
    released.start(settings=SETTINGS)
    volumes = [released.create_volume(name) for name in ("restored", "deleted")]
    released.create_volume("taken")
    first, second = (register_host(released, name, "taken") for name in ("db1", "db2"))
    with Gateway(first, ["taken"]):
        Gateway(second, ["taken"], "--force").stop()
    Gateway(first, ["taken"]).stop()

    with Gateway(released, volumes) as gateway:
        handle = gateway.connect("restored")
        write_sector(handle, "a")
        released.run("snapshot", "create", "restored@first")
        write_sector(handle, "b")
        released.run("snapshot", "restore", "restored@first", "--yes")
        released.run("volume", "delete", "deleted")
        gateway.process.kill()
    if stop_kind == "dirty-journals":
        released.run_dev("kill", *PAIR_NODES)
    return str(gateway.socket_path)


@pytest.mark.parametrize("stop_kind", ["clean-stop", "dirty-journals"])
def test_replay_keeps_the_released_results(unstarted_cluster, stop_kind):
    cluster = unstarted_cluster
    socket_path = load_cluster(cluster, FIRST_RELEASE, change_volumes_under_a_gateway, stop_kind)
    cluster.run_dev("up")

    listing = cluster.run_json("volume", "list")["volumes"]
    assert {volume["name"]: volume["fences"] for volume in listing} == {"restored": [], "taken": []}
    with (restore_socket_directory(socket_path) as path,
          Gateway(cluster, ["restored"], socket_path=path) as gateway):
        handle = gateway.connect("restored")
        assert handle.pread(SECTOR_SIZE, 0) == b"a" * SECTOR_SIZE
        write_sector(handle, "c")
        handle.shutdown()
    cluster.run("volume", "delete", "restored")


def make_writer_machine(cluster, kind, host_name, machine_name=None):
    view = get_host_view(cluster, host_name) if kind == "registered" else cluster
    return make_stored_machine(view, machine_name or host_name)


def take_volume_from_another_machine(released, kind):
    """Return the path of the socket of the claim's holder."""
    released.start(settings=SETTINGS)
    released.create_volume("data")
    for name in ("db1", "db2") if kind == "registered" else ():
        register_host(released, name, "data")
    fenced, holder = (make_writer_machine(released, kind, name) for name in ("db1", "db2"))
    with Gateway(fenced, ["data"]) as first, Gateway(holder, ["data"], "--force") as second:
        write_sector(second.connect("data"), "a")
        released.stop()
        for gateway in (first, second):
            gateway.process.kill()
    return str(second.socket_path)


@pytest.mark.parametrize("release", [SECOND_RELEASE, THIRD_RELEASE, *BUILT_RELEASES])
@pytest.mark.parametrize("kind", ["registered", "cluster-file"])
def test_stored_claims_and_fences_keep_their_meaning(unstarted_cluster, release, tmp_path, kind):
    def get_attach_error(*names):
        return make_writer_machine(cluster, kind, *names).run(
            "attach", "data", "--socket", tmp_path / "new.sock", expected_status=1).stderr

    cluster = unstarted_cluster
    socket_path = load_cluster(cluster, release, take_volume_from_another_machine, kind)
    cluster.run_dev("up")
    cluster.wait_for_pools(state="online", mirror_state="in_sync", takeover_possible=True)
    assert "volume unfence" in get_attach_error("db1")
    assert "attached for writing" in get_attach_error("db2", "clone")
    with (restore_socket_directory(socket_path) as path,
          Gateway(make_writer_machine(cluster, kind, "db2"), ["data"], socket_path=path) as holder):
        write_sector(holder.connect("data"), "b")
    assert cluster.run_json("volume", "show", "data")["writers"] == []


def test_idle_released_gateway_of_a_shared_volume_is_a_writer(unstarted_cluster, released):
    released.run("volume", "create", "data", "--size", "1M", "--shared")
    with Gateway(released, ["data"]) as gateway:
        write_sector(gateway.connect("data"), "a")
        cluster = upgrade_cluster(released, unstarted_cluster)
        refusal = cluster.run("volume", "delete", "data", expected_status=1).stderr
        assert str(gateway.socket_path) in refusal


@pytest.mark.parametrize("is_gateway_released", [False, True], ids=["new-gateway", "old-gateway"])
@pytest.mark.parametrize("kind", ["registered", "cluster-file"])
def test_client_sees_no_error_through_upgrade_takeover_and_gateway_restarts(
        unstarted_cluster, released, kind, is_gateway_released):
    released.create_volume("data")
    old_host = register_host(released, "db1", "data") if kind == "registered" else released
    new_host = dataclasses.replace(old_host, binary=unstarted_cluster.binary)
    with contextlib.ExitStack() as stack:
        gateway = stack.enter_context(
            Gateway(old_host if is_gateway_released else new_host, ["data"]))
        clients = [stack.enter_context(ReconnectingClient(gateway, "data"))]
        assert clients[0].write_block("a")
        cluster = upgrade_cluster(released, unstarted_cluster)
        clients.append(stack.enter_context(ReconnectingClient(gateway, "data")))
        assert all(client.write_block("b") for client in clients)
        cluster.run_dev("kill", "pair0-a")
        for stop_signal in (signal.SIGKILL, signal.SIGTERM, signal.SIGKILL):
            gateway.process.send_signal(stop_signal)
            gateway.process.wait()
            for client in clients:
                client.start_write("c")
            gateway = stack.enter_context(
                Gateway(new_host, ["data"], socket_path=gateway.socket_path))
            assert all(client.finish_write() for client in clients)
