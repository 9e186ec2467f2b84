"""Every writer counts, and no outdated writer changes a volume."""

import contextlib
import dataclasses
import re
import signal
import subprocess
import tempfile
import uuid
from pathlib import Path

import nbd
import pytest

from harness.bench_process import BenchProcess
from harness.cluster import BUILD_DIRECTORY, COMMAND_TIMEOUT_SECONDS, CONTROLLERS
from harness.controller_proxy import ControllerProxy
from harness.gateway import Gateway
from harness.hosts import read_audit_records, register_host, register_sharing_host
from harness.journal_loss import lose_journals
from harness.machines import make_machine
from harness.waiting import wait_until

BLOCK_SIZE = 4096


class ReconnectingClient:
    """QEMU's NBD client, which holds its requests until a gateway listens again."""

    def __init__(self, gateway, export_name):
        options = (f"driver=nbd,export={export_name},reconnect-delay=3600,server.type=unix,"
                   f"server.path={gateway.socket_path}")
        self.process = subprocess.Popen(["qemu-io", "--image-opts", options], text=True,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self.process.kill()
        self.process.communicate()

    def start_write(self, character):
        print(f"write -P {ord(character)} 0 {BLOCK_SIZE}", file=self.process.stdin, flush=True)

    def finish_write(self):
        """Return whether the write has succeeded."""
        while not re.search("ops/sec|write failed", line := self.process.stdout.readline()):
            assert line, "qemu-io has exited"
        return "write failed" not in line

    def write_block(self, character):
        self.start_write(character)
        return self.finish_write()


@pytest.fixture
def cleanup():
    with contextlib.ExitStack() as stack:
        yield stack


def make_host(cluster, name, kind):
    if kind == "cluster-file":
        return make_machine(cluster, name)
    return register_host(cluster, name, "data")


def start_sharing_gateway(view):
    """A registered host needs a mapping from make_sharing_host()."""
    return Gateway(view, ["data"], *[] if view.host_file else ["--allow-duplicate-writes"])


def make_sharing_host(cluster, name, kind):
    if kind == "cluster-file":
        return make_machine(cluster, name)
    return register_sharing_host(cluster, name, "data")


def write_block(gateway, character):
    handle = gateway.connect("data")
    handle.pwrite(character.encode() * BLOCK_SIZE, 0)
    handle.shutdown()


def read_block(cluster):
    with Gateway(cluster, ["data"], "--read-only") as gateway:
        return gateway.connect("data").pread(BLOCK_SIZE, 0)


def get_attach_error(host, socket_path=None, *arguments):
    with tempfile.TemporaryDirectory() as directory:
        return host.run("attach", "data", "--socket", socket_path or f"{directory}/nbd.sock",
                        *arguments, expected_status=1).stderr


def stop_under_client(gateway, client, stop_signal):
    """Leave the client with a write that it holds for the next gateway."""
    assert client.write_block("a")
    gateway.process.send_signal(stop_signal)
    gateway.process.wait()
    client.start_write("x")


def accept_data_loss(cluster):
    lose_journals(cluster)
    cluster.run_dev("start", *CONTROLLERS)
    wait_until(lambda: all(cluster.get_node(name)["state"] == "up" for name in CONTROLLERS))
    for controller in CONTROLLERS:
        cluster.run("takeover", controller, "--accept-data-loss")
    cluster.wait_for_pools(state="online")


def test_uuids_are_unique_and_survive_takeover_restart_and_move(cluster):
    def list_uuids():
        entries = (cluster.run_json("volume", "list")["volumes"] +
                   cluster.run_json("snapshot", "list")["snapshots"])
        return [uuid.UUID(entry["uuid"]) for entry in entries]

    cluster.create_volume("data")
    [deleted_uuid] = list_uuids()
    cluster.run("volume", "delete", "data")
    cluster.create_volume("data")
    cluster.create_volume("other", controller="pair0-b")
    cluster.run("snapshot", "create", "data@first")
    cluster.run("volume", "clone", "copy", "--from", "data@first")
    uuids = list_uuids()
    assert len({deleted_uuid, *uuids}) == 5
    assert {value.version for value in uuids} == {4}
    assert str(uuids[0]) in cluster.run("volume", "show", "copy").stdout

    cluster.run_dev("kill", "pair0-a")
    assert list_uuids() == uuids
    cluster.run_dev("kill", "pair0-b")
    cluster.run_dev("up")
    assert list_uuids() == uuids
    cluster.run("volume", "move", "data", "--to", "pair0-b")
    assert list_uuids() == uuids


def test_data_loss_does_not_reuse_the_identity_of_a_lost_volume(unstarted_cluster):
    cluster = unstarted_cluster.start(settings={"checkpoint.interval": "1h"})
    identities = []
    for _ in range(3):
        cluster.create_volume("lost")
        identities.append(cluster.run_json("nvme", "device", "lost"))
        accept_data_loss(cluster)
        cluster.wait_for_pools(state="online", mirror_state="in_sync")
        assert cluster.run_json("volume", "list")["volumes"] == []
    for key in ("nsid", "uuid"):
        assert len({identity[key] for identity in identities}) == len(identities)


@pytest.mark.parametrize("kind", ["registered", "cluster-file"])
def test_fence_holds_until_an_operator_lifts_it(cluster, cleanup, kind):
    cluster.create_volume("data")
    first, second = (make_host(cluster, name, kind) for name in ("h1", "h2"))
    gateway = cleanup.enter_context(Gateway(first, ["data"]))
    client = cleanup.enter_context(ReconnectingClient(gateway, "data"))
    stop_under_client(gateway, client, signal.SIGKILL)
    assert "h1" in get_attach_error(second)
    with Gateway(second, ["data"], "--force") as forced:
        write_block(forced, "b")
    cluster.run_dev("kill", "pair0-a")
    cluster.run("volume", "move", "data", "--to", "pair0-b-pool0")

    assert "volume unfence data" in get_attach_error(first, gateway.socket_path, "--reset")
    volume = cluster.run_json("volume", "show", "data")
    [fenced_name] = volume["fences"]
    assert "h1" in fenced_name and volume["writers"] == []
    assert fenced_name in cluster.run("volume", "show", "data").stdout
    assert "not fenced" in cluster.run("volume", "unfence", "data", "h3", expected_status=1).stderr
    cluster.run("volume", "unfence", "data", fenced_name)
    assert cluster.run_json("volume", "show", "data")["fences"] == []
    wait_until(lambda: any(f"lift the fence of {fenced_name}" in record["action"]
                           for record in read_audit_records(cluster, "pair0-b")))

    assert "claimed by another writer" in get_attach_error(first, gateway.socket_path)
    assert read_block(cluster) == b"b" * BLOCK_SIZE
    client.process.kill()
    with Gateway(first, ["data"], "--reset", socket_path=gateway.socket_path) as restarted:
        write_block(restarted, "c")


@pytest.mark.parametrize("kind", ["registered", "cluster-file"])
@pytest.mark.parametrize("writer_count", [1, 2], ids=["unshared", "shared"])
def test_restore_and_delete_count_every_writer(cluster, cleanup, kind, writer_count):
    cluster.run("volume", "create", "data", "--size", "1M", *["--shared"][:writer_count - 1])
    cluster.run("snapshot", "create", "data@empty")
    hosts = [make_sharing_host(cluster, f"h{index}", kind) for index in range(writer_count)]
    gateways = [cleanup.enter_context(start_sharing_gateway(host)) for host in hosts]
    handles = [gateway.connect("data") for gateway in gateways]
    restore = ["snapshot", "restore", "data@empty", "--yes"]
    for command in (restore, ["volume", "delete", "data"]):
        assert "attached for writing" in cluster.run(*command, expected_status=1).stderr
    for handle in handles:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)

    cluster.run(*restore, "--force")
    for handle in handles:
        with pytest.raises(nbd.Error, match="EPERM"):
            handle.pwrite(b"x" * BLOCK_SIZE, 0)
    assert read_block(cluster) == bytes(BLOCK_SIZE)
    assert len(cluster.run_json("volume", "show", "data")["fences"]) == writer_count
    cluster.run("volume", "delete", "data")


def test_cluster_file_admits_one_machine_at_a_time(cluster, tmp_path):
    cluster.create_volume("data")
    with Gateway(cluster, ["data"]) as first:
        machine = make_machine(cluster, "h2")
        assert str(first.socket_path) in get_attach_error(machine, tmp_path / "second.sock")
        assert str(first.socket_path) in machine.run("bench", "data", expected_status=1).stderr
        write_block(first, "a")
        assert str(first.socket_path) in get_attach_error(cluster)
        write_block(first, "a")
        first.process.kill()
        first.process.wait()
        with Gateway(cluster, ["data"]) as second:
            write_block(second, "b")
    assert cluster.run_json("volume", "show", "data")["writers"] == []


def test_library_processes_write_beside_each_other(cluster):
    command = [BUILD_DIRECTORY / "append_records", cluster.config_path,
               cluster.create_volume("data")]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as first:
        for index in range(3):
            print("record", file=first.stdin, flush=True)
            assert first.stdout.readline() == f"stored record {index}\n"
            subprocess.run(command, input="record\n", text=True, check=True,
                           timeout=COMMAND_TIMEOUT_SECONDS)
        assert first.communicate()[0] == "3 of 3 records are intact\n"


def test_killed_library_process_does_not_overwrite_its_successor(cluster, cleanup):
    cluster.create_volume("data")
    proxy = cleanup.enter_context(ControllerProxy(cluster))
    program = BUILD_DIRECTORY / "append_records"
    proxy.hold_write(b"late record")
    with subprocess.Popen([program, proxy.view.config_path, "data"], stdin=subprocess.PIPE,
                          text=True) as killed:
        print("late record", file=killed.stdin, flush=True)
        assert proxy.is_holding_write.wait(COMMAND_TIMEOUT_SECONDS)
        killed.kill()
    subprocess.run([program, cluster.config_path, "data"], input="successor\n", text=True,
                   check=True, timeout=COMMAND_TIMEOUT_SECONDS)
    proxy.release_write()
    assert proxy.has_answered_write.wait(COMMAND_TIMEOUT_SECONDS)
    assert read_block(cluster).startswith(b"successor")


def test_gateway_replaces_all_killed_gateways_of_its_machine(cluster, cleanup):
    cluster.run("volume", "create", "data", "--size", "1M", "--shared")
    gateways = [cleanup.enter_context(start_sharing_gateway(cluster)) for _ in range(3)]
    for gateway in gateways:
        write_block(gateway, "a")
    for gateway in gateways:
        gateway.process.kill()
        gateway.process.wait()
    with start_sharing_gateway(cluster) as successor:
        write_block(successor, "b")
    cluster.run("volume", "delete", "data")


def test_volume_moves_after_many_killed_gateways(cluster):
    cluster.create_volume("data")
    cluster.run("volume", "share", "data")
    with start_sharing_gateway(cluster) as permanent, tempfile.TemporaryDirectory() as directory:
        for index in range(150):
            socket_path = Path(f"{directory}/{index}".ljust(100, "x"))
            with Gateway(cluster, ["data"], "--allow-duplicate-writes",
                         socket_path=socket_path) as gateway:
                gateway.process.kill()
        cluster.run("volume", "move", "data", "--to", "pair0-b-pool0")
        write_block(permanent, "a")


def test_creations_without_a_manager_have_at_most_one_winner(cluster):
    tables = cluster.config_path.read_text().split("\n\n")
    path = cluster.directory / "without-managers.toml"
    path.write_text("\n\n".join(
        table for table in tables if not table.startswith(("[[managers]]", "[[etcd]]"))))
    path.chmod(0o600)
    cluster.run_dev("kill", "manager")
    local = dataclasses.replace(cluster, host_file=path)
    local.create_volume("origin", controller="pair0-b")

    def run_concurrently(commands):
        processes = [subprocess.Popen(local.make_command(*command), stdout=subprocess.DEVNULL)
                     for command in commands]
        return [process.wait(COMMAND_TIMEOUT_SECONDS) for process in processes]

    def make_creation(name, controller):
        return ["volume", "create", name, "--size", "1M", "--controller", controller]

    contested_names = [f"contested{index}" for index in range(15)]
    for name in contested_names:
        statuses = run_concurrently([*(make_creation(name, owner) for owner in CONTROLLERS),
                                     ["volume", "clone", name, "--from", "origin"]])
        assert sorted(statuses) == [0, 1, 1]
    distinct_names = [f"distinct{index}" for index in range(8)]
    assert not any(run_concurrently(make_creation(name, CONTROLLERS[index % 2])
                                    for index, name in enumerate(distinct_names)))
    names = [volume["name"] for volume in local.run_json("volume", "list")["volumes"]]
    assert sorted(names) == sorted(["origin", *contested_names, *distinct_names])


def test_bench_leaves_no_writer_after_a_move(cluster):
    cluster.create_volume("data")
    with BenchProcess(cluster, "data", rate=200, duration="1h") as bench:
        cluster.run("volume", "move", "data", "--to", "pair0-b-pool0")
        bench.stop()
    cluster.run("volume", "delete", "data")
