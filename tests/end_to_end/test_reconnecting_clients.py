"""An NBD client that reconnects to its socket never reaches another volume than it had."""

import contextlib
import dataclasses
import fcntl
import os
import signal
import struct
import subprocess
import sys
import tempfile
import termios
from pathlib import Path

import nbd
import pytest

from end_to_end.test_writers import BLOCK_SIZE, ReconnectingClient, read_block, stop_under_client
from harness.gateway import Gateway
from harness.machines import make_machine
from harness.waiting import wait_until

REPLY_SIZE = 16
# The fields of a line of SOCKET.clients.
OTHER_WRITER_INDEX = 9
OTHER_LOCAL_WRITER_INDEX = 12
DIGEST_COUNT_INDEX = 14
OTHER_ATTACH_ID_INDEX = -1
REFUSAL = "the default export was volume 'data'"
# Makes each connection from a new child, which exits without a disconnect. The parent has sockets
# that do not listen, and with an address family as its argument, one that does.
FORKING_CLIENT = """
import nbd, os, socket, sys
sockets = [*socket.socketpair()]
for family in sys.argv[1:]:
    sockets.append(socket.socket(getattr(socket, family)))
    sockets[-1].bind(("127.0.0.1", 0) if family == "AF_INET" else "")
    sockets[-1].listen()
while uri := sys.stdin.readline().strip():
    if os.fork() == 0:
        handle = nbd.NBD()
        try:
            handle.connect_uri(uri)
        except nbd.Error:
            print("refused", flush=True)
        else:
            print("connected", flush=True)
            handle.poll(-1)
        finally:
            os._exit(0)
    os.wait()
"""


@pytest.fixture
def start_on_socket(cluster):
    """Return a function that attaches volumes on one socket path."""
    cluster.create_volume("data")
    cluster.create_volume("other", controller="pair0-b")
    with tempfile.TemporaryDirectory() as directory:
        yield lambda *volumes: Gateway(cluster, volumes, socket_path=Path(directory) / "nbd.sock")


def has_nonzero_field(gateway, field_index):
    lines = Path(f"{gateway.socket_path}.clients").read_text().split("\n")[1:]
    return any(line.split()[field_index] != "0" for line in lines if line)


def run_other_process(gateway, operation):
    subprocess.run(["qemu-io", "-f", "raw", "-c", f"{operation} 0 4k", gateway.get_uri("data")],
                   check=True, stdout=subprocess.DEVNULL)


def count_unread_bytes(handle):
    return struct.unpack("i", fcntl.ioctl(handle.aio_get_fd(), termios.FIONREAD, bytes(4)))[0]


def assert_default_export_is_refused(gateway):
    with pytest.raises(nbd.Error, match="ENOENT"):
        gateway.connect("")


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL], ids=["stop", "kill"])
def test_qemu_on_the_default_export_waits_for_its_own_volume(cluster, start_on_socket, stop_signal):
    with start_on_socket("data") as first, ReconnectingClient(first, "") as client:
        stop_under_client(first, client, stop_signal)
        with start_on_socket("other") as gateway:
            wait_until(lambda: REFUSAL in gateway.log_path.read_text())
            assert gateway.connect("").pread(BLOCK_SIZE, 0) == bytes(BLOCK_SIZE)
        with start_on_socket("data"):
            assert client.finish_write()
    assert read_block(cluster) == b"x" * BLOCK_SIZE


def connect_from_children(start_on_socket, *listening_families):
    results = []
    with subprocess.Popen([sys.executable, "-c", FORKING_CLIENT, *listening_families], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
        for volume in ("data", "other", "data"):
            with start_on_socket(volume) as gateway:
                print(gateway.get_uri(""), file=parent.stdin, flush=True)
                results.append(parent.stdout.readline().strip())
    return results


@pytest.mark.parametrize("family", ["AF_INET", "AF_UNIX"])
def test_new_child_of_a_forking_proxy_waits_for_its_own_volume(start_on_socket, family):
    assert connect_from_children(start_on_socket, family) == ["connected", "refused", "connected"]


def test_new_child_of_a_forking_client_is_a_new_client(start_on_socket):
    assert connect_from_children(start_on_socket) == ["connected"] * 3


def test_qemu_finds_its_named_export_in_another_set_of_volumes(cluster, start_on_socket):
    cluster.create_volume("archive")
    with start_on_socket("data", "other") as first, ReconnectingClient(first, "data") as client:
        stop_under_client(first, client, signal.SIGTERM)
        with start_on_socket("data", "archive") as gateway:
            assert client.finish_write()
            assert gateway.connect("archive").pread(BLOCK_SIZE, 0) == bytes(BLOCK_SIZE)
    assert read_block(cluster) == b"x" * BLOCK_SIZE


def test_default_export_does_not_become_a_snapshot_or_a_named_export(cluster, start_on_socket):
    cluster.run("snapshot", "create", "data@empty")
    with start_on_socket("data") as gateway:
        handles = [gateway.connect("")]
    with start_on_socket("data@empty") as gateway:
        assert_default_export_is_refused(gateway)
    with start_on_socket("other") as gateway:
        handles.append(gateway.connect("other"))
    with start_on_socket("other") as gateway:
        assert_default_export_is_refused(gateway)


@pytest.mark.parametrize("reconnect_count", [1, 2])
def test_each_connection_of_a_process_is_protected(start_on_socket, reconnect_count):
    with start_on_socket("data") as gateway:
        handles = [gateway.connect("") for _ in range(2)]
    with start_on_socket("data") as gateway:
        handles = [gateway.connect("") for _ in range(reconnect_count)]
        for handle in handles:
            handle.shutdown()
    with start_on_socket("other") as gateway:
        with pytest.raises(nbd.Error) if reconnect_count == 1 else contextlib.nullcontext():
            gateway.connect("")


def test_client_that_closed_with_an_unanswered_write_is_protected(cluster, start_on_socket):
    with start_on_socket("data") as gateway:
        cluster.run("volume", "limit", "data", "--iops", "1")
        handle = gateway.connect("")
        cookies = [handle.aio_pwrite(nbd.Buffer(BLOCK_SIZE), 0) for _ in range(20)]
        while not handle.aio_command_completed(cookies[0]):
            handle.poll(-1)
        del handle
        # This request is admitted once the closed connection has ended.
        named_handle = gateway.connect("data")
        named_handle.flush()
    with start_on_socket("other") as gateway:
        assert_default_export_is_refused(gateway)


@pytest.mark.parametrize("has_other_writer", [True, False])
def test_client_of_a_shared_volume_resumes_once_the_other_writers_have_left(
    cluster, start_on_socket, has_other_writer
):
    cluster.run("volume", "share", "data")
    with Gateway(make_machine(cluster, "db2"), ["data"]) as other:
        with start_on_socket("data") as gateway:
            handle = gateway.connect("data")
            handle.pwrite(b"a" * BLOCK_SIZE, 0)
            if not has_other_writer:
                assert has_nonzero_field(gateway, OTHER_WRITER_INDEX)
                other.stop()
                wait_until(lambda: not has_nonzero_field(gateway, OTHER_WRITER_INDEX))
            gateway.process.kill()
    with start_on_socket("data") as gateway:
        with pytest.raises(nbd.Error) if has_other_writer else contextlib.nullcontext():
            gateway.connect("data").pwrite(b"b" * BLOCK_SIZE, 0)


@pytest.mark.parametrize("is_remapped", [True, False])
def test_drained_client_of_a_shared_volume_resumes_unless_its_host_was_unmapped(
    cluster, tmp_path, is_remapped
):
    cluster.run("volume", "create", "data", "--size", "64M", "--shared")
    host_file = tmp_path / "db1.toml"
    cluster.run("host", "create", "db1", "--output", str(host_file))
    cluster.run("volume", "map", "data", "db1")
    host = dataclasses.replace(cluster, host_file=host_file)
    with Gateway(cluster, ["data"]), tempfile.TemporaryDirectory() as directory:
        socket_path = Path(directory) / "nbd.sock"
        with Gateway(host, ["data"], socket_path=socket_path) as gateway:
            handle = gateway.connect("data")
            handle.pwrite(b"a" * BLOCK_SIZE, 0)
        if is_remapped:
            cluster.run("volume", "unmap", "data", "db1")
            cluster.run("volume", "map", "data", "db1")
        with Gateway(host, ["data"], socket_path=socket_path) as gateway:
            with pytest.raises(nbd.Error) if is_remapped else contextlib.nullcontext():
                gateway.connect("data").pwrite(b"b" * BLOCK_SIZE, 0)


@pytest.mark.parametrize("write_count, is_reply_read", [(1, True), (1, False), (8, False)])
@pytest.mark.parametrize("other_write", ["none", "before-crash", "after-crash", "other-gateway",
                                         "reading-gateway", "detached-gateway"])
def test_client_may_not_resend_a_write_that_another_process_may_have_overwritten(
    cluster, start_on_socket, other_write, write_count, is_reply_read
):
    with contextlib.ExitStack() as stack:
        with start_on_socket("data") as gateway:
            handle = gateway.connect("data")
            for index in range(write_count):
                handle.aio_pwrite(nbd.Buffer(BLOCK_SIZE), index * BLOCK_SIZE)
            wait_until(lambda: count_unread_bytes(handle) == write_count * REPLY_SIZE)
            while is_reply_read and handle.aio_in_flight():
                handle.poll(-1)
            wait_until(lambda: has_nonzero_field(gateway, DIGEST_COUNT_INDEX) != is_reply_read)
            run_other_process(gateway, "write" if other_write == "before-crash" else "read")
            gateway.process.kill()
        if other_write == "detached-gateway":
            with Gateway(cluster, ["data"]) as other:
                run_other_process(other, "write")
        elif other_write.endswith("-gateway"):
            run_other_process(stack.enter_context(Gateway(cluster, ["data"])),
                              "write" if other_write == "other-gateway" else "read")
        with start_on_socket("data") as gateway:
            run_other_process(gateway, "write" if other_write == "after-crash" else "read")
            is_admitted = is_reply_read or other_write in ("none", "reading-gateway")
            with contextlib.nullcontext() if is_admitted else pytest.raises(nbd.Error):
                gateway.connect("data").pwrite(bytes(BLOCK_SIZE), (write_count - 1) * BLOCK_SIZE)


def crash_gateway_with_unread_reply(gateway, handle):
    """Kill gateway after it has applied a write of zeros at offset 0 from handle."""
    handle.aio_pwrite(nbd.Buffer(BLOCK_SIZE), 0)
    wait_until(lambda: count_unread_bytes(handle) == REPLY_SIZE)
    gateway.process.kill()


@pytest.mark.parametrize("has_other_writer", [True, False])
def test_resend_after_a_controller_restart_is_refused_only_after_a_detached_writer(
    cluster, tmp_path, has_other_writer
):
    cluster.create_volume("data")
    host_file = tmp_path / "db1.toml"
    cluster.run("host", "create", "db1", "--output", str(host_file))
    cluster.run("volume", "map", "data", "db1")
    host = dataclasses.replace(cluster, host_file=host_file)
    with Gateway(host, ["data"]) as earlier_gateway:
        run_other_process(earlier_gateway, "write")
    with tempfile.TemporaryDirectory() as directory:
        socket_path = Path(directory) / "nbd.sock"
        with Gateway(host, ["data"], socket_path=socket_path) as gateway:
            handles = [gateway.connect("data")]
            crash_gateway_with_unread_reply(gateway, handles[0])
        if has_other_writer:
            with Gateway(host, ["data"]) as other:
                run_other_process(other, "write")
        cluster.run("snapshot", "create", "data@checkpoint")
        cluster.wait_for_pools(takeover_possible=True)
        cluster.run("rolling-restart", "--ignore-host-paths")
        with Gateway(host, ["data"], socket_path=socket_path) as gateway:
            handles.append(gateway.connect("data"))
            with pytest.raises(nbd.Error) if has_other_writer else contextlib.nullcontext():
                handles[-1].pwrite(bytes(BLOCK_SIZE), 0)


def test_resend_is_refused_after_a_second_attach_at_another_socket(cluster, start_on_socket):
    def write_through_other_socket():
        with Gateway(cluster, ["data"], socket_path=f"{gateway.socket_path}.other") as other:
            run_other_process(other, "write")

    with start_on_socket("data") as gateway:
        handles = [gateway.connect("data")]
        handles[0].pwrite(b"a" * BLOCK_SIZE, 0)
        write_through_other_socket()
        wait_until(lambda: has_nonzero_field(gateway, OTHER_ATTACH_ID_INDEX)
                   and not has_nonzero_field(gateway, OTHER_LOCAL_WRITER_INDEX))
        crash_gateway_with_unread_reply(gateway, handles[0])
    write_through_other_socket()
    with start_on_socket("data") as gateway:
        handles.append(gateway.connect("data"))
        with pytest.raises(nbd.Error):
            handles[-1].pwrite(bytes(BLOCK_SIZE), 0)


@pytest.mark.parametrize("operation", ["read", "write"])
@pytest.mark.parametrize("resend_path", ["after-new-writes", "second-connection", "after-close"])
def test_expected_resend_is_checked_on_every_connection_of_its_process(
    start_on_socket, resend_path, operation
):
    with start_on_socket("data") as gateway:
        handles = [gateway.connect("data")]
        crash_gateway_with_unread_reply(gateway, handles[0])
    with start_on_socket("data") as gateway:
        handles.append(gateway.connect("data"))
        run_other_process(gateway, operation)
        if resend_path == "after-new-writes":
            for index in range(1, 9):
                handles[-1].aio_pwrite(nbd.Buffer(BLOCK_SIZE), index * BLOCK_SIZE)
        else:
            if resend_path == "after-close":
                handles[-1].shutdown()
            handles.append(gateway.connect("data"))
        with pytest.raises(nbd.Error) if operation == "write" else contextlib.nullcontext():
            handles[-1].pwrite(bytes(BLOCK_SIZE), 0)
        handles[-1].pwrite(b"b" * BLOCK_SIZE, 0)


def test_client_file_of_version_1_protects_the_default_export(cluster, start_on_socket):
    with start_on_socket("data") as gateway:
        handle = gateway.connect("")
    path = Path(f"{gateway.socket_path}.clients")
    fields = path.read_text().splitlines()[1].split()
    assert int(fields[1]) == os.getpid()
    path.write_text(f"pairstore-clients 1\n{' '.join(fields[:7])}\n")
    del handle
    with start_on_socket("other") as gateway:
        assert_default_export_is_refused(gateway)
    with start_on_socket("data") as gateway:
        gateway.connect("").pwrite(b"a" * BLOCK_SIZE, 0)
