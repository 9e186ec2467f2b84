"""After a client moves to another gateway, no write that it left unanswered is applied after its
first write there, if the old gateway has no other client of the volume.

The volume has moved to a pool that gateway 1 cannot reach for a few seconds. A client writes OLD
through gateway 1, gives up, closes the socket without NBD_CMD_DISC, and writes NEW through gateway
2.
--control leaves the move out, and cuts gateway 1 off from the volume's own pool.
"""

import time

from harness.client_processes import connect_nbd, describe_block, make_block, start_gateway
from harness.hosts import register_sharing_host
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE

GROUP_ID = 4001


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", controller="pair0-a")
    cluster.run("volume", "share", "records")
    host = register_sharing_host(cluster, "db1", "records")
    start_gateway(
        stack, host.with_prefix(make_group_prefix(GROUP_ID)), "records", directory / "1.sock"
    )
    start_gateway(stack, host, "records", directory / "2.sock")
    first = connect_nbd(directory / "1.sock", "records")
    first.pwrite(make_block("INITIAL"), 0)

    ports = "{7600, 7604}" if IS_CONTROL else "{7601, 7605}"
    set_packet_filter(f"meta skgid {GROUP_ID} tcp dport {ports} drop")
    if not IS_CONTROL:
        cluster.run("volume", "move", "records", "--to", "pair0-b")
    first.aio_pwrite(make_block("OLD"), 0)
    first.poll(500)
    del first  # Closes the socket.
    time.sleep(0.5)

    second = connect_nbd(directory / "2.sock", "records")
    second.pwrite(make_block("NEW"), 0)
    set_packet_filter()
    time.sleep(6)
    content = describe_block(second.pread(BLOCK_SIZE, 0))
    return content != "NEW", f"after the acknowledged write of NEW, the block holds {content}"


run_scenario(run_case)
