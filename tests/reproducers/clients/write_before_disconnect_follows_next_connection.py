# Extended: it depends on timing. ConnectionOrderTest covers the bug.
"""A disconnected client's unanswered writes apply or are dropped before its next connection's
requests.

Trigger: an unshared, slow volume (a limit of 8 MiB/s), and one gateway with 8 volumes. A libnbd
client has sent 32 MiB of writes, the write OLD, and nbd_aio_disconnect(), which sends NBD_CMD_DISC,
shuts the socket down for writing, and leaves it open until the server closes it. It then connects
again and writes NEW to OLD's block. No node fails.
Effect: NEW is acknowledged, and OLD is applied over it.
--control attaches only that volume, so that the second connection gets another thread.
"""

import time

import nbd

from harness.client_processes import connect_nbd, describe_block, make_block, start_gateway
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE, MIB


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "64M")
    other_names = [cluster.create_volume(f"other{index}", "1M")
                   for index in range(0 if IS_CONTROL else 7)]
    start_gateway(stack, cluster, "records", directory / "nbd.sock", *other_names)
    first = connect_nbd(directory / "nbd.sock", "records")
    first.pwrite(make_block("INITIAL"), 0)
    cluster.run("volume", "limit", "records", "--bandwidth", "8M")
    for offset in (MIB, 17 * MIB):
        first.aio_pwrite(bytes(16 * MIB), offset)
    first.aio_pwrite(make_block("OLD"), 0)
    first.aio_disconnect()
    while first.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        first.poll(20)

    second = connect_nbd(directory / "nbd.sock", "records")
    second.pwrite(make_block("NEW"), 0)
    time.sleep(5)
    content = describe_block(second.pread(BLOCK_SIZE, 0))
    return content != "NEW", f"after the acknowledged write of NEW, the block holds {content}"


run_scenario(run_case)
