"""Unread discovery replies, which need no credential, stop all I/O of a pool.

A client without a credential opens discovery connections at a steady rate. Each requests the
discovery log with a length of 256 KiB, and reads no reply. Those replies need no reservation but
are charged to the pool's memory budget, so connections of registered hosts get no memory.

Expected: a registered host's 4 KiB writes continue. The bug shows if one stalls for over 15 s. With
--control the client requests the log's real length of 5 KiB.
"""

import collections
import contextlib
import resource
import socket
import struct
import threading
import time
from pathlib import Path

from harness import nvme_initiator as nvme
from harness.reproducer import IS_CONTROL, Verdict, run_scenario, start_cluster

DURATION_SECONDS = 28
MAX_PAUSE_SECONDS = 15
CONNECTIONS_PER_SECOND = 600
MAX_CONNECTION_COUNT = 3000  # Below the documented limit of 4,096.
LOG_SIZE = 5 * 1024 if IS_CONTROL else 256 * 1024


def encode_command(
    opcode: int, namespace_id: int, dwords: tuple[int, ...], data: bytes = b"", read_size: int = 0
) -> bytes:
    return (
        struct.pack("<BBBBI", 4, 0, 72, 72 if data else 0, 72 + len(data))
        + struct.pack(
            "<BBHI16xQI3xB6I",
            opcode,
            0x40,
            1,
            namespace_id,
            0,
            len(data) or read_size,
            0x01 if data else 0x5A,
            *dwords,
            *[0] * (6 - len(dwords)),
        )
        + data
    )


def open_connections(address: str, end_time: float) -> None:
    connect_data = nvme.CONNECT_DATA.pack(b"", 0xFFFF, nvme.DISCOVERY_NQN.encode(), b"nqn.unknown")
    requests = (
        struct.pack("<BBBBI120x", 0, 0, 128, 0, 128)
        + encode_command(nvme.FABRICS, 1, (0, 31), connect_data)
        + encode_command(nvme.FABRICS, 0, (0, 0x14, 1))
        + 2
        * encode_command(
            nvme.GET_LOG_PAGE, 0, ((LOG_SIZE // 4 - 1) << 16 | 0x70,), read_size=LOG_SIZE
        )
    )
    host, port = address.split(":")
    connections: collections.deque[socket.socket] = collections.deque()
    next_time = time.monotonic()
    while time.monotonic() < end_time:
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)  # As on Ethernet.
        connection.bind(("127.0.0.9", 0))
        connection.connect((host, int(port)))
        connection.sendall(requests)
        connections.append(connection)
        if len(connections) > MAX_CONNECTION_COUNT:
            connections.popleft().close()
        next_time += 1 / CONNECTIONS_PER_SECOND
        time.sleep(max(0, next_time - time.monotonic()))
    for connection in connections:
        connection.close()


def run(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with start_cluster(directory=directory, pool_size="512M", journal_size="32M") as cluster:
        cluster.create_volume("data")
        host = nvme.NvmeInitiator(cluster, "db1", "data", host_options=())
        namespace_id = nvme.get_namespace_id(cluster, "data")
        paths = [host.connect_path(name, secret=host.secret) for name in ("pair0-a", "pair0-b")]
        assert paths[0].write_sector(namespace_id, b"x") == nvme.SUCCESS
        end_time = time.monotonic() + DURATION_SECONDS
        client = threading.Thread(
            target=open_connections, args=(host.get_address("pair0-a"), end_time)
        )
        client.start()
        longest_pause, write_count = 0.0, 0
        while time.monotonic() < end_time:
            start_time = time.monotonic()
            command_id = paths[0].io_queue.submit_command(
                nvme.WRITE, namespace_id, (0, 0, 7), bytes(4096)
            )
            assert paths[0].wait_for_response(command_id).status == nvme.SUCCESS
            longest_pause = max(longest_pause, time.monotonic() - start_time)
            write_count += 1
            time.sleep(0.005)
        client.join()
        return (
            longest_pause > MAX_PAUSE_SECONDS,
            f"{write_count} writes in {DURATION_SECONDS} s; the longest took {longest_pause:.1f} s",
        )


run_scenario(run)
