# Extended: it depends on timing. ConnectionOrderTest covers the bug.
"""No write that a client left unanswered is applied after its first write through another gateway,
if it "has closed its connection or sent NBD_CMD_DISC" (docs/hosts.md).

Trigger: a libnbd client of a shared volume has two connections to gateway 1, which serves 8 volumes
and is cut off from the pool. On each in turn it submits a write and calls nbd_aio_disconnect(),
which sends NBD_CMD_DISC, shuts the socket down for writing and leaves it open until the server
closes it. It writes NEW through gateway 2. The path of gateway 1 returns.
Effect: the second connection's write OLD is applied over the acknowledged NEW.
--no-shutdown sends NBD_CMD_DISC without shutting the socket down.
--control leaves the first connection's write and NBD_CMD_DISC out.
"""

import os
import struct
import sys
import time

from harness.client_processes import connect_nbd, describe_block, make_block, start_gateway
from harness.hosts import register_sharing_host
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE

GROUP_ID = 4001


def write_and_disconnect(handle, text, offset):
    handle.aio_pwrite(make_block(text), offset)
    if "--no-shutdown" in sys.argv:
        os.write(handle.aio_get_fd(), struct.pack(">IHHQQI", 0x25609513, 0, 2, 0, 0, 0))
    else:
        handle.aio_disconnect()
    deadline = time.monotonic() + 0.3
    while time.monotonic() < deadline:
        handle.poll(50)


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "4M", options=["--shared"])
    other_names = [cluster.create_volume(f"other{index}", "1M") for index in range(7)]
    host = register_sharing_host(cluster, "db1", "records", *other_names)
    # With 8 volumes, all connections to one volume share a thread and a session.
    start_gateway(stack, host.with_prefix(make_group_prefix(GROUP_ID)), "records",
                  directory / "1.sock", *other_names)
    start_gateway(stack, host, "records", directory / "2.sock")
    connections = [connect_nbd(directory / "1.sock", "records") for _ in range(2)]
    for connection in connections:
        connection.pwrite(make_block("INITIAL"), 0)

    set_packet_filter(f"meta skgid {GROUP_ID} meta l4proto tcp drop")
    if not IS_CONTROL:
        write_and_disconnect(connections[0], "other block", BLOCK_SIZE)
    write_and_disconnect(connections[1], "OLD", 0)

    successor = connect_nbd(directory / "2.sock", "records")
    successor.pwrite(make_block("OLD"), 0)
    successor.pwrite(make_block("NEW"), 0)
    assert describe_block(successor.pread(BLOCK_SIZE, 0)) == "NEW"
    set_packet_filter()
    time.sleep(6)
    content = describe_block(successor.pread(BLOCK_SIZE, 0))
    return content != "NEW", f"after the acknowledged write of NEW, the block holds {content}"


run_scenario(run_case)
