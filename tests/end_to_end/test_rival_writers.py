"""A set-up in which a resent write could undo another writer's is refused when it is made."""

import dataclasses
import signal

import nbd
import pytest

from end_to_end.test_writers import BLOCK_SIZE, get_attach_error, read_block, write_block
from harness.bench_process import BenchProcess
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.threads import freeze_process
from harness.volume_writers import ScriptedHost

PROTOCOLS = pytest.mark.parametrize("protocol", ["nvme", "iscsi"])


@pytest.fixture(params=["registered", "cluster-file"])
def host(request, cluster):
    """A view that may write the volume `data`."""
    cluster.create_volume("data")
    return register_host(cluster, "db1", "data") if request.param == "registered" else cluster


def assert_names_holder(error, holder):
    assert f"attached for writing by {holder}" in error
    assert all(step in error for step in ("--read-only", "--force", "--allow-duplicate-writes"))


@pytest.mark.parametrize("is_paused", [False, True], ids=["running", "paused"])
def test_gateway_excludes_the_other_writers_of_its_machine(cluster, host, is_paused):
    with Gateway(host, ["data"]) as gateway:
        handle = gateway.connect("data")
        if is_paused:
            freeze_process(gateway.process)
        holder = f"the gateway on {gateway.socket_path}"
        assert_names_holder(get_attach_error(host, f"{gateway.socket_path}.2"), holder)
        assert_names_holder(host.run("bench", "data", expected_status=1).stderr, holder)
        gateway.process.send_signal(signal.SIGCONT)
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
        assert read_block(host) == b"a" * BLOCK_SIZE
        with Gateway(host, ["data"], "--force") as forced:
            write_block(forced, "b")
        with pytest.raises(nbd.Error, match="EPERM"):
            handle.pwrite(b"x" * BLOCK_SIZE, 0)
    assert read_block(cluster) == b"b" * BLOCK_SIZE


@pytest.mark.parametrize("rate", [100, 0.0001], ids=["writing", "before-first-write"])
def test_library_process_excludes_a_gateway_of_its_machine(cluster, host, rate):
    with BenchProcess(host, "data", rate=rate, duration="1h") as bench:
        assert_names_holder(get_attach_error(host), "a library process")
        bench.stop()
    with Gateway(host, ["data"]) as gateway:
        write_block(gateway, "a")


@PROTOCOLS
@pytest.mark.parametrize("has_multiple_addresses", [False, True])
def test_initiator_and_gateway_of_one_machine_write_only_in_turns(cluster, protocol,
                                                                  has_multiple_addresses):
    initiator = ScriptedHost(cluster, protocol, "db1", cluster.create_volume("data"))
    host = dataclasses.replace(cluster, host_file=initiator.host_file)
    if has_multiple_addresses:
        names = (["set-iqn", "db1", "--iqn", initiator.host.iqn] if protocol == "iscsi" else
                 ["set-nqn", "db1", "--nqn", initiator.host.nqn, "--allow-nqn-alone"])
        cluster.run("host", *names, "--allow-multiple-addresses")
    with Gateway(host, ["data"]) as gateway:
        path = initiator.connect_path(0)
        assert path.write_sector("x") != "ok"
        write_block(gateway, "a")
    assert path.write_sector("b") == "ok"
    assert "attached for writing" in get_attach_error(host)
    assert path.write_sector("c") == "ok"
    assert cluster.run_json("volume", "show", "data")["fences"] == []


def test_shared_volume_needs_the_option_for_a_gateway(cluster, host):
    is_registered = host.host_file is not None
    cluster.run("volume", "share", "data")
    step = "volume map data db1" if is_registered else "attach data"
    assert f"pairstore {step} --allow-duplicate-writes" in get_attach_error(host)
    assert read_block(host) == bytes(BLOCK_SIZE)
    host.run("bench", "data", "--duration", "100ms")
    if is_registered:
        cluster.run("volume", "map", "data", "db1", "--allow-duplicate-writes")
    options = [] if is_registered else ["--allow-duplicate-writes"]
    with Gateway(host, ["data"], *options) as first, Gateway(host, ["data"], *options) as second:
        if is_registered:
            refusal = cluster.run("volume", "map", "data", "db1", expected_status=1)
            assert "--allow-duplicate-writes" in refusal.stderr
        for gateway in (first, second, first):
            write_block(gateway, "a")


def test_volume_is_not_shared_under_a_gateway_without_the_option(cluster, host):
    with Gateway(host, ["data"]) as gateway:
        refusal = cluster.run("volume", "share", "data", expected_status=1)
        assert "--allow-duplicate-writes" in refusal.stderr
        write_block(gateway, "a")
    if host.host_file:
        cluster.run("volume", "map", "data", "db1", "--allow-duplicate-writes")
    with Gateway(host, ["data"], "--allow-duplicate-writes") as gateway:
        cluster.run("volume", "share", "data")
        write_block(gateway, "b")
