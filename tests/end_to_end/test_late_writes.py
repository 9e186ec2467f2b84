"""A write that the network has delayed does not overwrite the data of its sender's successor."""

import contextlib
import signal

import nbd
import pytest

from end_to_end.test_writers import (BLOCK_SIZE, get_attach_error, make_host, make_sharing_host,
                                     read_block, start_sharing_gateway, write_block)
from harness.cluster import COMMAND_TIMEOUT_SECONDS
from harness.controller_proxy import ControllerProxy
from harness.gateway import Gateway
from harness.hosts import read_audit_records
from harness.threads import freeze_process
from harness.waiting import wait_until

LATE_BLOCK = b"L" * BLOCK_SIZE


def start_delayed_write(proxy, gateway):
    """Return a connection whose write the proxy holds."""
    handle = gateway.connect("data")
    handle.pwrite(b"a" * BLOCK_SIZE, 0)
    proxy.hold_write(LATE_BLOCK[:512])
    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(LATE_BLOCK)), 0)
    assert proxy.is_holding_write.wait(COMMAND_TIMEOUT_SECONDS)
    return handle


def deliver_delayed_write(proxy):
    proxy.release_write()
    assert proxy.has_answered_write.wait(COMMAND_TIMEOUT_SECONDS)


@pytest.mark.parametrize("kind", ["registered", "cluster-file"])
@pytest.mark.parametrize("event", [
    "killed", "killed-beside-successor", "abandoned",
    pytest.param("abandoned", id="abandoned-with-threads",
                 marks=pytest.mark.cluster_settings({"threads.mode": "always"}))])
def test_gateway_does_not_overwrite_its_successor_on_another_socket(cluster, kind, event):
    cluster.create_volume("data")
    host = cluster if kind == "cluster-file" else make_sharing_host(cluster, "h1", kind)
    with contextlib.ExitStack() as stack:
        proxy = stack.enter_context(ControllerProxy(host))
        first = stack.enter_context(Gateway(proxy.view, ["data"], "--allow-duplicate-writes"))
        if event != "killed":
            cluster.run("volume", "share", "data")
            successor = stack.enter_context(start_sharing_gateway(host))
            write_block(successor, "a")
        handle = start_delayed_write(proxy, first)
        if event != "abandoned":
            first.process.kill()
            first.process.wait()
        del handle
        if event == "killed":
            successor = stack.enter_context(Gateway(host, ["data"]))
        write_block(successor, "b")
        deliver_delayed_write(proxy)
        if event == "abandoned":
            # A new connection's request follows every request of the closed one.
            assert first.connect("data").pread(BLOCK_SIZE, 0) == b"b" * BLOCK_SIZE
        assert read_block(cluster) == b"b" * BLOCK_SIZE


def test_killed_gateway_does_not_overwrite_another_host_on_a_shared_volume(cluster):
    cluster.run("volume", "create", "data", "--size", "1M", "--shared")
    first_host, second_host = (make_sharing_host(cluster, name, "registered")
                               for name in ("h1", "h2"))
    with ControllerProxy(first_host) as proxy, Gateway(proxy.view, ["data"]) as first:
        handle = start_delayed_write(proxy, first)
        first.process.kill()
        first.process.wait()
        del handle
        with Gateway(second_host, ["data"]) as successor:
            write_block(successor, "b")
        deliver_delayed_write(proxy)
    assert read_block(cluster) == b"b" * BLOCK_SIZE


def test_running_gateways_of_one_host_keep_writing_while_the_other_attaches(cluster):
    cluster.create_volume("data")
    cluster.run("volume", "share", "data")
    host = make_sharing_host(cluster, "h1", "registered")
    with Gateway(host, ["data"]) as first, Gateway(host, ["data"]) as second:
        handle = first.connect("data")
        for character in "abc":
            write_block(second, "x")
            handle.pwrite(character.encode() * BLOCK_SIZE, 0)
            assert read_block(cluster) == character.encode() * BLOCK_SIZE

    def list_actions():
        return [record["action"] for record in read_audit_records(cluster, "pair0-a")]

    # Each gateway attaches in two sessions. Its connections add no records.
    wait_until(lambda: list_actions().count("detach data") == 2)
    assert list_actions().count("attach data") == 4


@pytest.mark.cluster_settings({"session.expiry": "2s"})
def test_paused_gateway_stays_replaced_after_its_successors_session_has_expired(cluster):
    def wait_for_expiry():
        cluster.wait_for_pools("pair0-a", session_count=0)

    cluster.create_volume("data")
    cluster.run_dev("kill", "manager")  # It keeps a session of its own.
    with Gateway(cluster, ["data"]) as paused:
        handle = paused.connect("data")
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
        freeze_process(paused.process)
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(LATE_BLOCK)), 0)
        wait_for_expiry()
        paused.socket_path.unlink()
        with Gateway(cluster, ["data"], socket_path=paused.socket_path) as successor:
            write_block(successor, "b")
        wait_for_expiry()
        paused.process.send_signal(signal.SIGCONT)
        with pytest.raises(nbd.Error):
            while not handle.aio_command_completed(cookie):
                handle.poll(-1)
    assert read_block(cluster) == b"b" * BLOCK_SIZE


@pytest.mark.parametrize("kind", ["registered", "cluster-file"])
def test_killed_gateway_does_not_write_after_a_reader_has_started_on_its_socket(cluster, kind):
    cluster.create_volume("data")
    host = cluster if kind == "cluster-file" else make_host(cluster, "h1", kind)
    with ControllerProxy(host) as proxy, Gateway(proxy.view, ["data"]) as first:
        handle = start_delayed_write(proxy, first)
        first.process.kill()
        first.process.wait()
        del handle
        with Gateway(host, ["data"], "--read-only", socket_path=first.socket_path) as reader:
            deliver_delayed_write(proxy)
            assert reader.connect("data").pread(BLOCK_SIZE, 0) == b"a" * BLOCK_SIZE


@pytest.mark.parametrize("fault", ["paused", "delayed"])
def test_write_cannot_be_retried_on_a_second_gateway_while_the_first_has_it(cluster, fault):
    cluster.create_volume("data")
    with ControllerProxy(cluster) as proxy, Gateway(proxy.view, ["data"]) as first:
        handle = start_delayed_write(proxy, first)
        if fault == "paused":
            freeze_process(first.process)
        assert str(first.socket_path) in get_attach_error(cluster)
        with Gateway(cluster, ["data"], "--force") as second:
            write_block(second, "b")
        first.process.send_signal(signal.SIGCONT)
        proxy.release_write()
        while handle.aio_in_flight():
            handle.poll(-1)
        with pytest.raises(nbd.Error, match="EPERM"):
            handle.aio_command_completed(handle.aio_peek_command_completed())
    assert read_block(cluster) == b"b" * BLOCK_SIZE
