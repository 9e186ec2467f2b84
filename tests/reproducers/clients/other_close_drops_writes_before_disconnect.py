# Extended: it depends on timing. ConnectionOrderTest covers the bug.
"""Writes that precede NBD_CMD_DISC are executed.

Trigger: a slow volume (20 IOPS), and one gateway with 8 volumes. A client sends 60 writes and
NBD_CMD_DISC, and closes its socket after the gateway has read them all. Another client connects,
sends no request, and closes without NBD_CMD_DISC.
Effect: most of the first client's writes are dropped. None had been acknowledged.
--control leaves the second client out.
"""

import time

from harness.client_processes import connect_nbd, make_block, start_gateway
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE

WRITE_COUNT = 60


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "4M")
    other_names = [cluster.create_volume(f"other{index}", "1M") for index in range(7)]
    socket_path = directory / "nbd.sock"
    start_gateway(stack, cluster, "records", socket_path, *other_names)
    writer = connect_nbd(socket_path, "records")
    writer.pwrite(make_block("INITIAL"), 0)
    cluster.run("volume", "limit", "records", "--iops", 20)
    for index in range(WRITE_COUNT):
        writer.aio_pwrite(make_block("written"), index * BLOCK_SIZE)
    writer.aio_disconnect()
    deadline = time.monotonic() + 0.4
    while time.monotonic() < deadline:
        writer.poll(20)
    del writer  # Closes the socket.
    time.sleep(0.1)
    if not IS_CONTROL:
        connect_nbd(socket_path, "records")  # The handle is closed at once.
    time.sleep(5)
    contents = connect_nbd(socket_path, "records").pread(WRITE_COUNT * BLOCK_SIZE, 0)
    applied_count = bytes(contents).count(b"written")
    return applied_count != WRITE_COUNT, f"{applied_count} of {WRITE_COUNT} writes were applied"


run_scenario(run_case)
