# Extended: it depends on timing. SharedVolumeGatewayTest covers the bug.
"""A takeover delays requests and fails none, and writes that precede NBD_CMD_DISC are executed.

Trigger: one gateway is the only writer of a shared volume. After a takeover has completed, its
client sends 8 writes and NBD_CMD_DISC, and reads the replies.
Effect: the writes fail, and none is applied.
--control leaves the takeover out.
"""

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
    writer = connect_nbd(socket_path, "records")
    writer.pwrite(make_block("INITIAL"), 0)
    if not IS_CONTROL:
        cluster.run("takeover", "pair0-a")
    writer.pread(BLOCK_SIZE, 0)
    time.sleep(1)
    return check_writes_before_disconnect(writer, socket_path, "records")


run_scenario(run_case)
