"""An NBD client's resend gets no error, and no earlier attempt of the write follows it."""

import contextlib
import fcntl
import struct
import subprocess
import termios

import nbd
import pytest

from end_to_end.test_late_writes import deliver_delayed_write, start_delayed_write
from end_to_end.test_writers import BLOCK_SIZE, read_block
from harness.controller_proxy import ControllerProxy
from harness.gateway import Gateway
from harness.hosts import register_host, register_sharing_host
from harness.waiting import wait_until

REPLY_SIZE = 16
OLD_BLOCK = b"O" * BLOCK_SIZE


def count_unread_bytes(handle):
    return struct.unpack("i", fcntl.ioctl(handle.aio_get_fd(), termios.FIONREAD, bytes(4)))[0]


def write_without_reading_replies(handle, write_count):
    for index in range(write_count):
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(OLD_BLOCK)), index * BLOCK_SIZE)
    wait_until(lambda: count_unread_bytes(handle) == write_count * REPLY_SIZE)


def overwrite_in_other_process(gateway):
    subprocess.run(["qemu-io", "-f", "raw", "-c", f"read -P {ord('O')} 0 4k", "-c",
                    f"write -P {ord('N')} 0 4k", gateway.get_uri("data")],
                   check=True, stdout=subprocess.DEVNULL)


def set_thread_mode(host, mode):
    with host.host_file.open("a") as host_file:
        host_file.write(f'\n[threads]\nmode = "{mode}"\n')


def restart_gateway(stack, view, gateway):
    gateway.process.kill()
    gateway.process.wait()
    return stack.enter_context(Gateway(view, ["data"], socket_path=gateway.socket_path))


@pytest.mark.parametrize("write_count", [1, 8])
@pytest.mark.parametrize("interruption", ["close", "crash", "two-crashes", "crash-and-takeover"])
@pytest.mark.parametrize("other_writer", ["same-socket", "other-host"])
def test_resend_is_applied_after_another_write(cluster, other_writer, interruption, write_count):
    is_shared = other_writer == "other-host"
    cluster.run("volume", "create", "data", "--size", "4M", "--controller", "pair0-a",
                *["--shared"] * is_shared)
    host = (register_sharing_host if is_shared else register_host)(cluster, "db1", "data")
    with contextlib.ExitStack() as stack:
        gateway = stack.enter_context(Gateway(host, ["data"]))
        other_gateway = is_shared and stack.enter_context(
            Gateway(register_sharing_host(cluster, "db2", "data"), ["data"]))
        handles = [gateway.connect("data")]
        write_without_reading_replies(handles[0], write_count)
        if interruption != "close":
            gateway = restart_gateway(stack, host, gateway)
        handles = [gateway.connect("data")]
        overwrite_in_other_process(other_gateway or gateway)
        if interruption == "crash-and-takeover":
            cluster.run("takeover", "pair0-a", "--ignore-host-paths")
        elif interruption == "two-crashes":
            gateway = restart_gateway(stack, host, gateway)
            handles = [gateway.connect("data")]
        for handle in (*handles, gateway.connect("")):
            for index in range(write_count):
                handle.pwrite(OLD_BLOCK, index * BLOCK_SIZE)
            # This reads the resend's data, and nothing undoes it.
            overwrite_in_other_process(other_gateway or gateway)
            assert handle.pread(BLOCK_SIZE, 0) == b"N" * BLOCK_SIZE


@pytest.mark.parametrize("interruption", ["close", "close-beside-open-connection", "crash"])
@pytest.mark.parametrize("is_shared", [False, True], ids=["unshared", "shared"])
@pytest.mark.parametrize("thread_mode", ["never", "always"])
def test_delayed_original_does_not_follow_its_resend(cluster, thread_mode, is_shared, interruption):
    cluster.run("volume", "create", "data", "--size", "4M", *["--shared"] * is_shared)
    host = (register_sharing_host if is_shared else register_host)(cluster, "db1", "data")
    set_thread_mode(host, thread_mode)
    with contextlib.ExitStack() as stack:
        proxy = stack.enter_context(ControllerProxy(host))
        gateway = stack.enter_context(Gateway(proxy.view, ["data"]))
        handle = gateway.connect("data")
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
        original_handles = [start_delayed_write(proxy, gateway)]
        if interruption == "crash":
            gateway = restart_gateway(stack, host, gateway)
        original_handles.clear()
        if interruption != "close-beside-open-connection":
            handle = gateway.connect("data")
        # The resend either waits for the original, or follows its fence. Its data differs, so that
        # the proxy does not hold it.
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(OLD_BLOCK)), 0)
        handle.poll(500)
        is_waiting = handle.aio_in_flight() > 0
        if is_waiting:
            deliver_delayed_write(proxy)
        while not handle.aio_command_completed(cookie):
            handle.poll(-1)
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
        if not is_waiting:
            deliver_delayed_write(proxy)
        assert read_block(cluster) == b"b" * BLOCK_SIZE


def test_fenced_gateway_does_not_write_through_the_session_of_a_further_thread(cluster):
    host = register_host(cluster, "db1", cluster.create_volume("data"))
    set_thread_mode(host, "always")
    with Gateway(host, ["data"]) as gateway:
        handles = [gateway.connect("data")]
        handles[0].pwrite(b"a" * BLOCK_SIZE, 0)
        cluster.run("volume", "unmap", "data", "db1")
        cluster.run("volume", "map", "data", "db1")
        handles += [gateway.connect("data") for _ in range(3)]
        for handle in handles:
            with pytest.raises(nbd.Error, match="EPERM"):
                handle.pwrite(b"x" * BLOCK_SIZE, 0)
    assert read_block(cluster) == b"a" * BLOCK_SIZE
