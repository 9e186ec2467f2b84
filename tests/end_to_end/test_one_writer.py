"""One boot of one machine writes an unshared volume, with a host file, the cluster file or NVMe."""

import signal
import uuid

import nbd
import pytest

from end_to_end.test_writers import (BLOCK_SIZE, ReconnectingClient, get_attach_error, read_block,
                                     stop_under_client, write_block)
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.machines import make_machine, make_machine_id
from harness.nvme_initiator import (RESERVATION_CONFLICT, SECTOR_SIZE, SUCCESS, NvmeInitiator,
                                    get_namespace_id)
from harness.threads import freeze_process
from harness.waiting import wait_until

MACHINE_ID = make_machine_id("db1")
# A holder is replaced after five host timeouts.
SHORT_HOST_TIMEOUT = pytest.mark.cluster_settings(
    {**STALL_TOLERANT_SETTINGS, "detection.host_timeout": "600ms"})
CLONE_DIFFERENCES = pytest.mark.parametrize(
    "difference", [{"host_identifier": b"clone"}, {"source_host": "127.0.0.2"}],
    ids=["host-identifier", "address"])


@pytest.fixture(params=["registered", "cluster-file"])
def host(request, cluster):
    """A view that may write the volume `data`."""
    cluster.create_volume("data")
    return register_host(cluster, "db1", "data") if request.param == "registered" else cluster


def list_writer_events(cluster):
    return [event["message"] for event in cluster.run_json("events")["events"]
            if event["type"] == "writer"]


def test_second_live_machine_is_refused_with_an_event(cluster, host, tmp_path):
    with Gateway(make_machine(host, "db1"), ["data"]) as original:
        handle = original.connect("data")
        for host_name, machine_id in [("db1", MACHINE_ID), ("copy", MACHINE_ID), ("db1", "2" * 32)]:
            clone = make_machine(host, host_name, machine_id)
            assert "attached for writing" in get_attach_error(clone, tmp_path / "clone.sock")
            handle.pwrite(b"a" * BLOCK_SIZE, 0)
        assert len(list_writer_events(cluster)) == 3
        listing = cluster.run("volume", "show", "data").stdout
        assert MACHINE_ID[:8] not in listing + "".join(list_writer_events(cluster))
    for journal in cluster.directory.glob("*/journal"):
        assert MACHINE_ID[:8].encode() not in journal.read_bytes()


def test_renamed_machine_keeps_its_volume(cluster, host):
    boot_id = uuid.uuid4()
    with (Gateway(make_machine(host, "db1", MACHINE_ID, boot_id), ["data"]) as gateway,
          ReconnectingClient(gateway, "data") as client):
        stop_under_client(gateway, client, signal.SIGKILL)
        renamed = make_machine(host, "renamed", MACHINE_ID, boot_id)
        with Gateway(renamed, ["data"], socket_path=gateway.socket_path):
            assert client.finish_write()
    volume = cluster.run_json("volume", "show", "data")
    assert volume["writers"] == volume["fences"] == []


@SHORT_HOST_TIMEOUT
def test_new_boot_replaces_and_fences_an_unreachable_one(cluster, host, tmp_path):
    old_boot = make_machine(host, "db1")
    with Gateway(old_boot, ["data"]) as original:
        handle = original.connect("data")
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
        freeze_process(original.process)
        with Gateway(make_machine(host, "db1"), ["data"]) as successor:
            write_block(successor, "b")
        original.process.send_signal(signal.SIGCONT)
        with pytest.raises(nbd.Error, match="EPERM"):
            handle.pwrite(b"x" * BLOCK_SIZE, 0)
    assert "volume unfence data" in get_attach_error(old_boot, tmp_path / "old.sock")
    assert read_block(cluster) == b"b" * BLOCK_SIZE
    assert any("is fenced" in message for message in list_writer_events(cluster))


def test_forced_attach_fences_the_other_gateway_of_its_machine(cluster, host):
    with Gateway(host, ["data"]) as gateway, ReconnectingClient(gateway, "data") as client:
        stop_under_client(gateway, client, signal.SIGKILL)
        with Gateway(host, ["data"], "--force") as forced:
            write_block(forced, "b")
            assert "volume unfence data" in get_attach_error(host, gateway.socket_path, "--reset")
            [fence_name] = cluster.run_json("volume", "show", "data")["fences"]
            cluster.run("volume", "unfence", "data", fence_name)
        assert "claimed by another writer" in get_attach_error(host, gateway.socket_path)
    assert read_block(cluster) == b"b" * BLOCK_SIZE


@SHORT_HOST_TIMEOUT
@CLONE_DIFFERENCES
def test_two_nvme_machines_with_one_nqn_never_both_write(cluster, difference):
    initiator = NvmeInitiator(cluster, "db1", cluster.create_volume("data"))
    namespace_id = get_namespace_id(cluster, "data")
    original = initiator.connect_path("pair0-a")
    assert original.write_sector(namespace_id, b"a") == SUCCESS
    with pytest.raises(ConnectionRefusedError):
        initiator.connect_path_once("pair0-a", **difference)
    assert original.write_sector(namespace_id, b"a") == SUCCESS
    assert any("second machine" in message for message in list_writer_events(cluster))

    original.drop_connections()
    clone = initiator.connect_path("pair0-a", **difference)
    wait_until(lambda: clone.write_sector(namespace_id, b"b") == SUCCESS)
    clone.disconnect()
    returned = initiator.connect_path("pair0-a")
    assert returned.write_sector(namespace_id, b"x") == RESERVATION_CONFLICT
    assert returned.read_sector(namespace_id).data == b"b" * SECTOR_SIZE


@CLONE_DIFFERENCES
def test_nvme_host_whose_paths_differ_is_one_writer(cluster, difference):
    initiator = NvmeInitiator(cluster, "db1", cluster.create_volume("data"))
    namespace_id = get_namespace_id(cluster, "data")
    first = initiator.connect_path("pair0-a")
    second = initiator.connect_path("pair0-b", **difference)
    assert first.write_sector(namespace_id, b"a") == SUCCESS
    for command, path in [("takeover", second), ("giveback", first)]:
        cluster.run(command, "pair0-a")
        assert path.write_sector(namespace_id, b"b") == SUCCESS
    if "host_identifier" in difference:
        first.drop_connections()
        first = initiator.connect_path("pair0-a", host_identifier=b"third")
        assert first.write_sector(namespace_id, b"c") == SUCCESS
    assert cluster.run_json("volume", "show", "data")["fences"] == []


def test_forced_attach_fences_the_initiator_of_its_machine(cluster):
    host = register_host(cluster, "db1", cluster.create_volume("data"))
    initiator = NvmeInitiator(cluster, "other")
    cluster.run("host", "delete", "other")
    cluster.run("host", "set-nqn", "db1", "--nqn", initiator.nqn, "--allow-nqn-alone")
    namespace_id = get_namespace_id(cluster, "data")
    path = initiator.connect_path("pair0-a")
    assert path.write_sector(namespace_id, b"a") == SUCCESS
    path.drop_connections()
    with Gateway(host, ["data"], "--force") as gateway:
        write_block(gateway, "b")
    path = initiator.connect_path("pair0-a")
    assert path.write_sector(namespace_id, b"x") == RESERVATION_CONFLICT


@pytest.mark.parametrize("commands, new_name", [
    (["host delete db1"], "db1"),
    (["volume unmap data db1", "host delete db1"], "db1"),
    (["volume release data", "host delete db1"], "db2"),
    (["host set-nqn db1", "volume unmap data db1"], "db2"),
], ids=["deleted", "unmapped", "released", "nqn-removed"])
def test_fence_follows_the_nqn_to_a_new_host(cluster, tmp_path, commands, new_name):
    initiator = NvmeInitiator(cluster, "db1", cluster.create_volume("data"))
    namespace_id = get_namespace_id(cluster, "data")
    path = initiator.connect_path("pair0-a")
    assert path.write_sector(namespace_id, b"a") == SUCCESS
    path.drop_connections()
    for command in commands:
        cluster.run(*command.split())
    assert cluster.run_json("volume", "show", "data")["fences"] == []
    with Gateway(cluster, ["data"]) as gateway:
        write_block(gateway, "b")
    cluster.run("takeover", "pair0-a", "--ignore-host-paths")
    cluster.run("host", "create", new_name, "--nqn", initiator.nqn, "--allow-nqn-alone",
                "--output", tmp_path / "new.toml")
    cluster.run("volume", "map", "data", new_name)
    path = initiator.connect_path("pair0-b")
    assert path.write_sector(namespace_id, b"x") == RESERVATION_CONFLICT
    assert read_block(cluster) == b"b" * BLOCK_SIZE
    cluster.run("volume", "unfence", "data", new_name)
    assert path.write_sector(namespace_id, b"c") == SUCCESS


@pytest.mark.parametrize("has_written", [False, True], ids=["first-write", "writer"])
def test_remapped_nvme_host_stays_fenced(cluster, has_written):
    initiator = NvmeInitiator(cluster, "db1", cluster.create_volume("data"))
    namespace_id = get_namespace_id(cluster, "data")
    path = initiator.connect_path("pair0-a")
    assert path.read_sector(namespace_id).status == SUCCESS
    assert not has_written or path.write_sector(namespace_id, b"a") == SUCCESS
    path.drop_connections()
    cluster.run("volume", "unmap", "data", "db1")
    cluster.run("volume", "map", "data", "db1")
    path = initiator.connect_path("pair0-a")
    assert path.write_sector(namespace_id, b"x") == RESERVATION_CONFLICT
    cluster.run("volume", "unfence", "data", "db1")
    assert path.write_sector(namespace_id, b"b") == SUCCESS
