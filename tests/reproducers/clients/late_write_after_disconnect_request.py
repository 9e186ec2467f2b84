"""After a client moves to another gateway, no write that it left unanswered is applied after its
first write there, if the old gateway has no other client of the volume.

A libnbd client writes OLD through gateway 1, which is cut off from the pool. It gives up, sends
NBD_CMD_DISC as libnbd, QEMU and `nbd-client -d` do, and closes the socket. It writes NEW to the
same block through gateway 2 and gets the acknowledgement. Then the path of gateway 1 returns.
--limit delays the old write with a volume limit instead of a network fault.
--control closes the socket without NBD_CMD_DISC.
"""

import sys
import time

import nbd

from harness.client_processes import connect_nbd, describe_block, make_block, start_gateway
from harness.hosts import register_sharing_host
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE

GROUP_ID = 4001
USES_LIMIT = "--limit" in sys.argv


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    cluster.run("volume", "share", "records")
    host = register_sharing_host(cluster, "db1", "records")
    start_gateway(
        stack, host.with_prefix(make_group_prefix(GROUP_ID)), "records", directory / "1.sock"
    )
    start_gateway(stack, host, "records", directory / "2.sock")
    first = connect_nbd(directory / "1.sock", "records")
    first.pwrite(make_block("INITIAL"), 0)

    if USES_LIMIT:
        cluster.run("volume", "limit", "records", "--iops", 10)
        for index in range(1, 41):
            first.aio_pwrite(make_block("other block"), index * BLOCK_SIZE)
    else:
        set_packet_filter(f"meta skgid {GROUP_ID} meta l4proto tcp drop")
    first.aio_pwrite(make_block("OLD"), 0)
    deadline = time.monotonic() + 0.5
    while time.monotonic() < deadline:
        first.poll(50)
    if not IS_CONTROL:
        first.aio_disconnect()
    del first  # Closes the socket.
    time.sleep(0.5)

    second = connect_nbd(directory / "2.sock", "records")
    second.pwrite(make_block("NEW"), 0, nbd.CMD_FLAG_FUA)
    assert describe_block(second.pread(BLOCK_SIZE, 0)) == "NEW"
    set_packet_filter()
    time.sleep(6)
    content = describe_block(second.pread(BLOCK_SIZE, 0))
    return content != "NEW", f"after the acknowledged write of NEW, the block holds {content}"


run_scenario(run_case)
