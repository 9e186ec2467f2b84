"""Requests that are still in a socket when its client closes it, on one and on several threads."""

import contextlib
import signal
import socket
import struct
from pathlib import Path
from typing import Callable

import pytest

from harness.cluster import Cluster
from harness.gateway import Gateway
from harness.threads import freeze_process
from harness.waiting import wait_until
from interop.tools import VOLUME

OLD_SECTOR = b"o" * 512
NEW_SECTOR = b"n" * 512
HANDSHAKE = struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0)  # Selects the default export.
HANDSHAKE_REPLY_SIZE = 28
WRITE_REPLY = struct.pack(">IIQ", 0x67446698, 0, 0)
WRITE, DISCONNECT = 1, 2
SO_SNDBUFFORCE = 32


@pytest.fixture(params=["never", "always"])
def gateway(request: pytest.FixtureRequest, unstarted_cluster: Cluster,
            start_gateway: Callable[..., Gateway]) -> Gateway:
    cluster = unstarted_cluster.start(settings={"threads.mode": request.param})
    return start_gateway(cluster.create_volume(VOLUME))


def encode_request(command: int, data: bytes = b"", offset: int = 0) -> bytes:
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 0, offset, len(data)) + data


def connect_socket(gateway: Gateway) -> socket.socket:
    client = socket.socket(socket.AF_UNIX)
    with contextlib.suppress(PermissionError):
        client.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 16 << 20)
    client.connect(str(gateway.socket_path))
    client.sendall(HANDSHAKE)
    return client


def receive_replies(client: socket.socket, count: int) -> None:
    assert client.recv(count * len(WRITE_REPLY), socket.MSG_WAITALL) == count * WRITE_REPLY


def open_busy_connection(gateway: Gateway) -> socket.socket:
    client = connect_socket(gateway)
    client.recv(HANDSHAKE_REPLY_SIZE, socket.MSG_WAITALL)
    for _ in range(300):
        client.sendall(encode_request(WRITE, OLD_SECTOR))
        receive_replies(client, 1)
    return client


def abandon_writes(gateway: Gateway, client: socket.socket) -> None:
    """Leave the gateway frozen."""
    freeze_process(gateway.process)
    client.send(encode_request(WRITE, OLD_SECTOR) * 60000, socket.MSG_DONTWAIT)
    client.close()


@pytest.mark.parametrize("gateway", ["always"], indirect=True)
def test_further_connections_of_a_volume_get_up_to_three_more_threads(gateway: Gateway) -> None:
    def count_threads() -> int:
        return len(list(Path(f"/proc/{gateway.process.pid}/task").iterdir()))

    with contextlib.ExitStack() as stack:
        stack.enter_context(open_busy_connection(gateway))
        first_count = count_threads()
        for index in range(1, 6):
            stack.enter_context(open_busy_connection(gateway))
            wait_until(lambda: count_threads() == first_count + min(index, 3))


def test_half_closed_connections_do_not_wait_for_each_other(gateway: Gateway) -> None:
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(open_busy_connection(gateway)) for _ in range(4)]
        freeze_process(gateway.process)
        for index, client in enumerate(clients):
            client.sendall(encode_request(WRITE, NEW_SECTOR, index * 512) * 20
                           + encode_request(DISCONNECT))
            client.shutdown(socket.SHUT_WR)
        gateway.process.send_signal(signal.SIGCONT)
        for client in clients:
            receive_replies(client, 20)
    assert gateway.connect(VOLUME).pread(4 * 512, 0) == 4 * NEW_SECTOR


def test_writes_left_in_a_closed_socket_do_not_follow_a_reconnect(gateway: Gateway) -> None:
    abandon_writes(gateway, open_busy_connection(gateway))
    with connect_socket(gateway) as client:
        client.sendall(encode_request(WRITE, NEW_SECTOR))
        gateway.process.send_signal(signal.SIGCONT)
        client.recv(HANDSHAKE_REPLY_SIZE, socket.MSG_WAITALL)
        receive_replies(client, 1)
    assert gateway.connect(VOLUME).pread(512, 0) == NEW_SECTOR


def test_writes_left_in_a_closed_socket_do_not_follow_a_retry_on_an_open_one(
    gateway: Gateway,
) -> None:
    with open_busy_connection(gateway) as client:
        abandon_writes(gateway, open_busy_connection(gateway))
        client.sendall(encode_request(WRITE, NEW_SECTOR))
        gateway.process.send_signal(signal.SIGCONT)
        receive_replies(client, 1)
    assert gateway.connect(VOLUME).pread(512, 0) == NEW_SECTOR


@pytest.mark.parametrize("awaits_replies", [True, False], ids=["half-close", "close"])
def test_writes_before_a_disconnect_request_are_executed(
    gateway: Gateway, start_gateway: Callable[..., Gateway], awaits_replies: bool
) -> None:
    write_count = 4000
    with open_busy_connection(gateway) as client:
        client.sendall(b"".join(encode_request(WRITE, NEW_SECTOR, index * 512)
                                for index in range(write_count)) + encode_request(DISCONNECT))
        if awaits_replies:
            client.shutdown(socket.SHUT_WR)  # As libnbd does.
            receive_replies(client, write_count)
    reader = start_gateway(VOLUME, "--read-only").connect(VOLUME)
    wait_until(lambda: reader.pread(write_count * 512, 0) == write_count * NEW_SECTOR)
