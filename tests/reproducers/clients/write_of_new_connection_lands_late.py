# Extended: it depends on timing.
"""A disconnected client's unanswered writes apply or are dropped before any later request on
another connection to the same gateway.

Trigger: an unshared volume, one gateway, and no fault. A client has one open connection. It opens a
second, sends the write OLD and NBD_CMD_DISC there, closes it, and writes NEW on the first. This is
repeated while busy processes compete for the gateway's CPUs.
Effect: OLD is applied over the acknowledged NEW.
Cause: WorkerGroup::serve_connection() calls detach_stream(), which sends the handshake's last
reply, before ExportSockets::add_socket(). While the listener thread is preempted between the two,
no sibling waits for the connection. Transmission no longer discards a closed connection's input.
--control waits for the reply to a read on the second connection before it sends OLD.
"""

import os
import socket
import struct
import time

from harness.client_processes import (connect_nbd, describe_block, make_block, start_gateway,
                                      start_process)
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE

DURATION_SECONDS = 20
BLOCK_COUNT = 32
COMMAND_READ, COMMAND_WRITE, COMMAND_DISCONNECT = 0, 1, 2


def receive_bytes(connection, size):
    assert len(connection.recv(size, socket.MSG_WAITALL)) == size


def open_connection(socket_path, name):
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(str(socket_path))
    receive_bytes(connection, 18)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name.encode())
    receive_bytes(connection, 10)
    return connection


def make_header(command, offset, length=BLOCK_SIZE):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 0, offset, length)


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "4M")
    socket_path = directory / "nbd.sock"
    start_gateway(stack, cluster, "records", socket_path)
    first = connect_nbd(socket_path, "records")
    for _ in range(min(len(os.sched_getaffinity(0)), 8)):
        start_process(stack, ["sh", "-c", "while :; do :; done"])
    offsets = range(0, BLOCK_COUNT * BLOCK_SIZE, BLOCK_SIZE)
    attempt_count = late_count = 0
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        for offset in offsets:
            with open_connection(socket_path, "records") as second:
                if IS_CONTROL:
                    second.sendall(make_header(COMMAND_READ, offset))
                    receive_bytes(second, 16 + BLOCK_SIZE)
                second.sendall(make_header(COMMAND_WRITE, offset) + make_block("OLD")
                               + make_header(COMMAND_DISCONNECT, 0, length=0))
            first.pwrite(make_block("NEW"), offset)
        time.sleep(0.05)
        attempt_count += BLOCK_COUNT
        late_count += sum(describe_block(first.pread(BLOCK_SIZE, offset)) != "NEW"
                          for offset in offsets)
    return late_count > 0, f"OLD replaced NEW in {late_count} of {attempt_count} attempts"


run_scenario(run_case)
