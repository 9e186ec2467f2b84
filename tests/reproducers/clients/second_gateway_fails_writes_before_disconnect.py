# Known issue: shows in some runs.
"""Writes that precede NBD_CMD_DISC are executed, if no other gateway has written their blocks.

Trigger: a second gateway writes another block of a shared volume. One second later, a client of the
first gateway sends 8 writes and NBD_CMD_DISC, and reads the replies.
Effect: the writes fail, and none is applied.
--takeover has a takeover instead of the second gateway's last write.
--control leaves that write or the takeover out.
"""

import sys
import time

from harness.client_processes import connect_nbd, make_block, start_gateway
from harness.hosts import register_sharing_host
from harness.nbd_disconnect import check_writes_before_disconnect
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, settings={"giveback.automatic": "false"})
    cluster.create_volume("records", "4M", options=["--shared"])
    host = register_sharing_host(cluster, "db1", "records")
    socket_path = directory / "1.sock"
    start_gateway(stack, host, "records", socket_path)
    start_gateway(stack, host, "records", directory / "2.sock")
    neighbor = connect_nbd(directory / "2.sock", "records")
    neighbor.pwrite(make_block("neighbor"), 100 * BLOCK_SIZE)
    writer = connect_nbd(socket_path, "records")
    writer.pwrite(make_block("INITIAL"), 0)
    if not IS_CONTROL and "--takeover" in sys.argv:
        cluster.run("takeover", "pair0-a")
    elif not IS_CONTROL:
        neighbor.pwrite(make_block("neighbor"), 100 * BLOCK_SIZE)
    writer.pread(BLOCK_SIZE, 0)
    time.sleep(1)
    return check_writes_before_disconnect(writer, socket_path, "records")


run_scenario(run_case)
