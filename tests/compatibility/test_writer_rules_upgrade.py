"""The writer rules of feature level 5 fail no writer that is attached during the upgrade."""

import contextlib
import dataclasses
import shutil
import signal

import pytest

from end_to_end.test_writers import (BLOCK_SIZE, ReconnectingClient, get_attach_error, read_block,
                                     stop_under_client, write_block)
from harness.cluster import BINARY, STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.releases import build_release


@pytest.fixture
def cluster(unstarted_cluster, tmp_path):
    """A view with this release's program, of a cluster whose nodes run the previous one."""
    program_path = tmp_path / "pairstore"
    shutil.copy(build_release() / "pairstore", program_path)
    dataclasses.replace(unstarted_cluster, binary=program_path).start(
        settings=STALL_TOLERANT_SETTINGS)
    unstarted_cluster.create_volume("data")
    return unstarted_cluster


@pytest.fixture
def cleanup():
    with contextlib.ExitStack() as stack:
        yield stack


def use_release(view):
    return dataclasses.replace(view, binary=build_release() / "pairstore")


def install_program(cluster):
    program_path = cluster.directory.parent / "pairstore"
    program_path.unlink()
    shutil.copy(BINARY, program_path)
    cluster.wait_for_pools(takeover_possible=True)


def upgrade_controllers(cluster):
    install_program(cluster)
    return cluster.run("rolling-restart", "--ignore-host-paths")


def test_rolling_restart_stops_for_unsafe_writers_and_fails_none(cluster, cleanup):
    cluster.run("volume", "create", "shared", "--size", "4M", "--shared")
    host = use_release(register_host(cluster, "db1", "data", "shared"))
    register_host(cluster, "db2", "shared")
    gateways = [(cleanup.enter_context(Gateway(view, [name])), name) for view, name in [
        (host, "data"), (host, "data"), (host, "shared"), (use_release(cluster), "shared")]]
    handles = [gateway.connect(name) for gateway, name in gateways]
    install_program(cluster)
    epochs = [pool["epoch"] for pool in cluster.get_pools()]
    error = cluster.run("rolling-restart", expected_status=1).stderr
    assert all(str(gateway.socket_path) in error for gateway, _ in gateways[:2])
    assert "volume map shared db1 --allow-duplicate-writes" in error
    assert [pool["epoch"] for pool in cluster.get_pools()] == epochs

    gateways[0][0].stop()
    cluster.run("volume", "map", "shared", "db1", "--allow-duplicate-writes")
    result = upgrade_controllers(cluster)
    assert "volume map shared db2" in result.stdout + result.stderr
    assert str(gateways[3][0].socket_path) in result.stdout + result.stderr
    for handle in (*handles[1:], *(gateway.connect(name) for gateway, name in gateways[1:])):
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
    assert "attached for writing" in get_attach_error(host)


def test_unsafe_writers_keep_writing_if_the_controllers_restart_without_the_check(cluster, cleanup):
    cluster.run("volume", "create", "shared", "--size", "4M", "--shared")
    host = use_release(register_host(cluster, "db1", "data", "shared"))
    gateways = [cleanup.enter_context(Gateway(host, ["data", "shared"])) for _ in range(2)]
    install_program(cluster)
    use_release(cluster).run("rolling-restart", "--ignore-host-paths")
    for gateway in gateways * 2:
        for name in ("data", "shared"):
            gateway.connect(name).pwrite(b"a" * BLOCK_SIZE, 0)
    assert "attached for writing" in get_attach_error(host)


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL], ids=["stop", "kill"])
@pytest.mark.parametrize("is_gateway_first", [False, True], ids=["pair-first", "gateway-first"])
def test_client_resumes_through_the_upgrade_of_its_gateway(cluster, cleanup, is_gateway_first,
                                                           stop_signal):
    host = register_host(cluster, "db1", "data")
    gateway = cleanup.enter_context(Gateway(use_release(host), ["data"]))
    client = cleanup.enter_context(ReconnectingClient(gateway, "data"))
    for restart_index in range(3):
        if restart_index == (2 if is_gateway_first else 0):
            upgrade_controllers(cluster)
        stop_under_client(gateway, client, stop_signal)
        gateway = cleanup.enter_context(Gateway(host, ["data"], socket_path=gateway.socket_path))
        assert client.finish_write()
    assert sorted(path.name for path in gateway.socket_path.parent.iterdir()) == [
        "nbd.sock", "nbd.sock.exports"]


def test_clients_of_an_earlier_gateway_are_recorded(cluster, cleanup):
    gateway = cleanup.enter_context(Gateway(use_release(cluster), ["data"]))
    client = cleanup.enter_context(ReconnectingClient(gateway, "data"))
    upgrade_controllers(cluster)
    stop_under_client(gateway, client, signal.SIGTERM)
    with Gateway(cluster, ["data"]) as other:
        write_block(other, "b")
    assert "--reset" in get_attach_error(cluster, gateway.socket_path)


def test_gateway_applies_the_rules_itself_in_an_earlier_pool(cluster, cleanup):
    host = register_host(cluster, "db1", "data")
    gateway = cleanup.enter_context(Gateway(host, ["data"]))
    client = cleanup.enter_context(ReconnectingClient(gateway, "data"))
    assert str(gateway.socket_path) in get_attach_error(host)
    stop_under_client(gateway, client, signal.SIGKILL)
    gateway = cleanup.enter_context(Gateway(host, ["data"], socket_path=gateway.socket_path))
    assert client.finish_write()

    # The pool admits a gateway of its own release.
    with Gateway(use_release(host), ["data"]) as other:
        stop_under_client(gateway, client, signal.SIGKILL)
        write_block(other, "b")
    assert "--reset" in get_attach_error(host, gateway.socket_path)
    assert read_block(cluster) == b"b" * BLOCK_SIZE

    cluster.run("volume", "share", "data")
    assert "--allow-duplicate-writes" in get_attach_error(host)
    with Gateway(host, ["data"], "--allow-duplicate-writes") as shared:
        write_block(shared, "c")
