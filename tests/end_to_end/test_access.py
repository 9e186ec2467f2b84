"""Registered hosts, mappings and writer claims, through the CLI and real gateways."""

import shutil
import signal

import nbd
import pytest

from harness.gateway import Gateway
from harness.hosts import read_audit_records, register_host, register_sharing_host
from harness.threads import freeze_process
from harness.waiting import wait_until

BLOCK_SIZE = 4096


def get_attach_error(host, volume):
    socket_path = host.directory / "s"
    return host.run("attach", volume, "--socket", socket_path, expected_status=1).stderr


def assert_refused(operation, *arguments):
    with pytest.raises(nbd.Error) as error:
        operation(*arguments)
    assert error.value.errno == "EPERM"


def wait_for_audit_record(cluster, principal, action, is_refusal=False):
    def has_record():
        return any(record["principal"] == principal and action in record.get("action", "")
                   and ("error" in record) == is_refusal
                   for record in read_audit_records(cluster, "pair0-a"))

    wait_until(has_record, f"the audit log has '{action}' by {principal}")


def test_host_sees_and_uses_only_its_volumes(cluster):
    for volume in ("own", "reference", "foreign"):
        cluster.create_volume(volume)
    cluster.run("snapshot", "create", "own@before")
    host = register_host(cluster, "db1", "own")
    cluster.run("volume", "map", "reference", "db1", "--read-only")
    assert host.config_path.stat().st_mode & 0o777 == 0o600

    listing = host.run_json("volume", "list")["volumes"]
    assert [volume["name"] for volume in listing] == ["own", "reference"]
    assert host.run_json("volume", "show", "own")["name"] == "own"
    for volume in ("foreign", "own@before"):
        assert "is not mapped to host 'db1'" in get_attach_error(host, volume)
    for command in (["volume", "delete", "own"], ["host", "list"], ["takeover", "pair0-a"]):
        assert "cluster file" in host.run(*command, expected_status=1).stderr
    host.run("bench", "own", "--duration", "200ms")
    with Gateway(host, ["own", "reference"]) as gateway:
        assert not gateway.connect("own").is_read_only()
        assert gateway.connect("reference").is_read_only()
    wait_for_audit_record(cluster, "administrator", "map reference to db1 read-only")


@pytest.mark.parametrize("revocation", ["unmap", "rotate", "delete"])
def test_revocation_stops_an_open_connection_and_survives_takeover(cluster, revocation):
    host = register_host(cluster, "db1", cluster.create_volume("data"))
    commands = {
        "unmap": ["volume", "unmap", "data", "db1"],
        "rotate": ["host", "rotate", "db1", "--output", cluster.directory / "new.toml"],
        "delete": ["host", "delete", "db1"],
    }
    with Gateway(host, ["data"]) as gateway:
        handle = gateway.connect("data")
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
        cluster.run(*commands[revocation])
        assert_refused(handle.pread, BLOCK_SIZE, 0)
        wait_for_audit_record(cluster, "db1", "", is_refusal=True)
        cluster.run_dev("kill", "manager", "pair0-a")
        assert_refused(handle.pwrite, b"b" * BLOCK_SIZE, 0)
    expected = "not mapped" if revocation == "unmap" else "not registered"
    assert expected in get_attach_error(host, "data")


def test_forced_attach_fences_a_frozen_host(cluster):
    first = register_host(cluster, "db1", cluster.create_volume("data"))
    second = register_host(cluster, "db2", "data")
    cluster.run("snapshot", "create", "data@empty")
    with Gateway(first, ["data"]) as old_gateway:
        old_handle = old_gateway.connect("data")
        old_handle.pwrite(b"a" * BLOCK_SIZE, 0)
        assert "by host 'db1'" in get_attach_error(second, "data")
        for command in (["volume", "delete", "data"],
                        ["snapshot", "restore", "data@empty", "--yes"]):
            assert "by host 'db1'" in cluster.run(*command, expected_status=1).stderr
        with Gateway(second, ["data"], "--read-only") as reader:
            assert reader.connect("data").is_read_only()

        freeze_process(old_gateway.process)
        delayed_write = old_handle.aio_pwrite(b"x" * BLOCK_SIZE, 0)
        with Gateway(second, ["data"], "--force") as new_gateway:
            new_handle = new_gateway.connect("data")
            assert new_handle.pread(BLOCK_SIZE, 0) == b"a" * BLOCK_SIZE
            new_handle.pwrite(b"b" * BLOCK_SIZE, 0)
        assert cluster.run_json("volume", "show", "data")["writer"] == ""
        wait_for_audit_record(cluster, "db2", "taking data from db1")
        cluster.run_dev("kill", "pair0-a")
        old_gateway.process.send_signal(signal.SIGCONT)
        while old_handle.aio_in_flight():
            old_handle.poll(-1)
        assert_refused(old_handle.aio_command_completed, delayed_write)

    assert "has been fenced" in get_attach_error(first, "data")
    cluster.run("volume", "unfence", "data", "db1")
    with Gateway(first, ["data"]) as gateway:
        handle = gateway.connect("data")
        assert handle.pread(BLOCK_SIZE, 0) == b"b" * BLOCK_SIZE
        handle.pwrite(b"c" * BLOCK_SIZE, 0)


def test_shared_volume_has_two_writers(cluster):
    cluster.run("volume", "create", "data", "--size", "1M", "--shared")
    hosts = [register_sharing_host(cluster, name, "data") for name in ("db1", "db2")]
    with Gateway(hosts[0], ["data"]) as first, Gateway(hosts[1], ["data"]) as second:
        handles = [first.connect("data"), second.connect("data")]
        for handle in handles:
            handle.pwrite(b"a" * BLOCK_SIZE, 0)
        cluster.run("volume", "unshare", "data")
        cluster.run("volume", "claim", "data", "--host", "db2")
        assert_refused(handles[0].pwrite, b"b" * BLOCK_SIZE, 0)
        handles[1].pwrite(b"b" * BLOCK_SIZE, 0)
        cluster.run("volume", "delete", "data", "--force")


def test_gateway_that_cannot_start_leaves_no_claim(cluster):
    host = register_host(cluster, "db1", cluster.create_volume("data"))
    host.run("attach", "data", "--socket", cluster.config_path, expected_status=1)
    host.run("attach", "data", "missing", "--socket", cluster.config_path, expected_status=1)
    assert cluster.run_json("volume", "show", "data")["writer"] == ""


def test_rights_survive_a_restart_and_the_loss_of_etcd(cluster):
    host = register_host(cluster, "db1", cluster.create_volume("data"))
    with Gateway(host, ["data"]) as gateway:
        gateway.connect("data").pwrite(b"a" * (16 << 20), 0)
        gateway.process.kill()
    hosts = cluster.run_json("host", "list")
    cluster.stop()
    shutil.rmtree(cluster.directory / "etcd")
    cluster.start()
    assert cluster.run_json("host", "list") == hosts
    volume = cluster.run_json("volume", "show", "data")
    assert (volume["hosts"], volume["writer"]) == ([{"name": "db1", "read_only": False}], "db1")


def test_deletion_reaches_a_pool_that_was_offline(cluster):
    host = register_host(cluster, "db1", cluster.create_volume("data"))
    cluster.run_dev("kill", "pair0-a", "pair0-b")
    result = cluster.run("host", "delete", "db1", "--timeout", "1s", expected_status=1)
    assert "when they return" in result.stderr
    cluster.run_dev("start", "pair0-a", "pair0-b")
    wait_until(lambda: "not registered" in host.run("volume", "list", expected_status=None).stderr)


def test_bad_host_arguments_are_explained(cluster):
    output = ["--output", cluster.directory / "host.toml"]
    cluster.run("host", "create", "db1", "--nqn", "nqn.2014-08.example:db1", *output)
    other_output = ["--output", cluster.directory / "other.toml"]
    cluster.create_volume("data")
    for arguments, expected in [
        (["host", "create", "db1", *output], "already exists"),
        (["host", "create", "db2", "--output", cluster.config_path], "is not a host file"),
        (["host", "create", "administrator", *other_output], "reserved"),
        (["host", "create", "db2", "--nqn", "db2", *other_output], "/etc/nvme/hostnqn"),
        (["host", "create", "db2", "--nqn", "nqn.2014-08.example:db1", *other_output], "'db1'"),
        (["host", "set-nqn", "db1", "--allow-nqn-alone"], "no NQN"),
        (["host", "delete", "db2"], "not registered"),
        (["volume", "unmap", "data", "db2"], "not registered"),
        (["volume", "claim", "data", "--host", "db1"], "volume map data db1"),
    ]:
        assert expected in cluster.run(*arguments, expected_status=1).stderr
