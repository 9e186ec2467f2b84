# Extended: it depends on timing. ConnectionOrderTest covers the bug.
"""A disconnected client's unanswered writes apply or are dropped before its other requests.

Trigger: an unshared volume, and one gateway with 8 volumes. A client has two connections. The first
has just over 4 MiB of large writes unanswered, of which OLD is the last, when the gateway pauses
during a short network stall. The second has a read waiting. The client closes the first connection,
and then writes NEW to OLD's block on the second, without repeating OLD. The gateway continues.
Effect: NEW is acknowledged, and OLD is applied over it.
--control continues the gateway between the close and NEW.
"""

import os
import signal
import time

import nbd

from harness.client_processes import connect_nbd, describe_block, make_block, start_gateway
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE, MIB

GROUP_ID = 4001
LARGE_WRITE_SIZE = 256 << 10
WINDOW_WRITE_COUNT = 16


def poll_for(handle, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        handle.poll(20)


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "16M")
    other_names = [cluster.create_volume(f"other{index}", "1M") for index in range(7)]
    # With 8 volumes, all connections to one volume share a thread.
    gateway = start_gateway(stack, cluster.with_prefix(make_group_prefix(GROUP_ID)), "records",
                            directory / "nbd.sock", *other_names)
    first, second = (connect_nbd(directory / "nbd.sock", "records") for _ in range(2))
    for connection in (first, second):
        connection.pwrite(make_block("INITIAL").ljust(MIB, b"\0"), 0)
    del connection

    set_packet_filter(f"meta skgid {GROUP_ID} meta l4proto tcp drop")
    for index in range(WINDOW_WRITE_COUNT):
        first.aio_pwrite(bytes(LARGE_WRITE_SIZE), MIB + index * LARGE_WRITE_SIZE)
    first.aio_pwrite(make_block("OLD").ljust(LARGE_WRITE_SIZE, b"\0"), 0)
    poll_for(first, 0.2)
    gateway.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    second.aio_pread(nbd.Buffer(BLOCK_SIZE), 8 * MIB)
    set_packet_filter()
    time.sleep(1)

    descriptor = first.aio_get_fd()
    del first
    assert not os.path.exists(f"/proc/self/fd/{descriptor}"), "the first connection is still open"
    if IS_CONTROL:
        gateway.send_signal(signal.SIGCONT)
        time.sleep(0.5)
    cookie = second.aio_pwrite(make_block("NEW"), 0)
    gateway.send_signal(signal.SIGCONT)
    while not second.aio_command_completed(cookie):
        second.poll(100)
    time.sleep(1)
    content = describe_block(second.pread(BLOCK_SIZE, 0))
    return content != "NEW", f"after the acknowledged write of NEW, the block holds {content}"


run_scenario(run_case)
