"""The clients and journals of earlier releases under the writer rules of this release."""

import contextlib
import dataclasses
import signal
import subprocess

import pytest

from end_to_end.test_writers import ReconnectingClient
from harness.cluster import COMMAND_TIMEOUT_SECONDS, PAIR_NODES
from harness.controller_proxy import ControllerProxy
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.machines import make_machine
from harness.releases import AFTER_FIRST_RELEASE, ONLY_FIRST_RELEASE
from harness.waiting import wait_until

SECTOR_SIZE = 512


def write_sector(handle, character):
    handle.pwrite(character.encode() * SECTOR_SIZE, 0)


def upgrade_cluster(released, cluster):
    released.stop()
    cluster.run_dev("up")
    cluster.wait_for_pools(state="online", mirror_state="in_sync", takeover_possible=True)
    return cluster


@ONLY_FIRST_RELEASE
@pytest.mark.parametrize("is_crash", [False, True], ids=["clean-stop", "dirty-journals"])
def test_replay_keeps_the_released_results(unstarted_cluster, released, is_crash):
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
        if is_crash:
            released.run_dev("kill", *PAIR_NODES)
        released.stop()
        cluster = unstarted_cluster
        cluster.run_dev("up")

        assert handle.pread(SECTOR_SIZE, 0) == b"a" * SECTOR_SIZE
        write_sector(handle, "c")
        listing = cluster.run_json("volume", "list")["volumes"]
        assert {volume["name"]: volume["fences"] for volume in listing} == {
            "restored": [], "taken": []}
        refusal = cluster.run("volume", "delete", "restored", expected_status=1).stderr
        assert str(gateway.socket_path) in refusal

        gateway.process.kill()
        gateway.process.wait()
        with Gateway(cluster, ["restored"], socket_path=gateway.socket_path) as upgraded:
            write_sector(upgraded.connect("restored"), "d")
    cluster.run("volume", "delete", "restored")


@ONLY_FIRST_RELEASE
@pytest.mark.parametrize("is_gateway_released", [False, True], ids=["new-gateway", "old-gateway"])
def test_released_programs_write_beside_a_gateway_of_their_machine(
        unstarted_cluster, released, release_directory, is_gateway_released):
    def append_record(view):
        return subprocess.run([release_directory / "append_records", view.config_path, "data"],
                              input="record\n", capture_output=True, text=True,
                              timeout=COMMAND_TIMEOUT_SECONDS)

    released.create_volume("data", size="1M")
    cluster = upgrade_cluster(released, unstarted_cluster)
    with (Gateway(released if is_gateway_released else cluster, ["data"]) as gateway,
          ControllerProxy(cluster) as other_machine):
        handle = gateway.connect("data")
        write_sector(handle, "a")
        for killed_nodes in (["pair0-a"], []):
            assert "attached for writing" in append_record(other_machine.view).stderr
            assert append_record(cluster).returncode == 0
            released.run("bench", "data", "--duration", "200ms", "--overwrite")
            write_sector(handle, "b")
            for node in killed_nodes:
                cluster.run_dev("kill", node)
                write_sector(handle, "c")
    cluster.run("volume", "delete", "data")


@ONLY_FIRST_RELEASE
def test_released_program_is_compared_with_a_gateway_from_before_the_upgrade(
        unstarted_cluster, released):
    released.create_volume("data", size="1M")
    bench = ["bench", "data", "--duration", "200ms", "--overwrite"]
    with Gateway(released, ["data"]) as gateway:
        write_sector(gateway.connect("data"), "a")
        cluster = upgrade_cluster(released, unstarted_cluster)
        with ControllerProxy(cluster) as proxy:
            other_machine = dataclasses.replace(proxy.view, binary=released.binary)
            assert "attached for writing" in other_machine.run(*bench, expected_status=1).stderr
        wait_until(lambda: subprocess.run(released.make_command(*bench)).returncode == 0)


@AFTER_FIRST_RELEASE
@pytest.mark.parametrize("kind", ["registered", "cluster-file"])
def test_stored_claims_and_fences_keep_their_meaning(unstarted_cluster, released, tmp_path, kind):
    def upgrade_machine(machine):
        return dataclasses.replace(machine, binary=unstarted_cluster.binary)

    def get_attach_error(machine):
        return upgrade_machine(machine).run("attach", "data", "--socket", tmp_path / "new.sock",
                                            expected_status=1).stderr

    released.create_volume("data")
    fenced_host, holding_host = (
        register_host(released, name, "data") if kind == "registered" else released
        for name in ("db1", "db2"))
    fenced, holder = make_machine(fenced_host, "db1"), make_machine(holding_host, "db2")
    with Gateway(fenced, ["data"]), Gateway(holder, ["data"], "--force") as gateway:
        write_sector(gateway.connect("data"), "a")
        cluster = upgrade_cluster(released, unstarted_cluster)
        assert "volume unfence" in get_attach_error(fenced)
        assert "attached for writing" in get_attach_error(make_machine(holding_host, "clone"))
        gateway.process.kill()
        gateway.process.wait()
        holder = upgrade_machine(holder)
        with Gateway(holder, ["data"], socket_path=gateway.socket_path) as upgraded:
            write_sector(upgraded.connect("data"), "b")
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
