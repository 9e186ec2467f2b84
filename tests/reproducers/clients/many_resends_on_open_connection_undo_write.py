# Known issue: shows in some runs.
"""A resend on an open connection does not undo a write, however many replies were unread.

A client has two connections. It closes the first with the replies to five writes of O unread. A
second process reads O and writes N. The client's resend on its other connection undoes N, because
a record of more than four writes creates no expected resends.
--control resends on a new connection.
"""

import contextlib
import select
import subprocess

import nbd

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_cluster,
                            start_gateway, wait_until)

WRITE_COUNT = 5


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.create_volume("records", "4M")
    socket_path = directory / "nbd.sock"
    start_gateway(stack, cluster, "records", socket_path)
    first_client, client = (connect_nbd(socket_path, "records") for _ in range(2))
    block = b"O" * BLOCK_SIZE
    for index in range(WRITE_COUNT):
        first_client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(block)), index * BLOCK_SIZE)
    assert select.select([first_client.aio_get_fd()], [], [], 30)[0]
    wait_until(lambda: client.pread(WRITE_COUNT * BLOCK_SIZE, 0) == block * WRITE_COUNT,
               "the writes are applied")
    del first_client  # Closes the socket without NBD_CMD_DISC.
    subprocess.run(["qemu-io", "-f", "raw", f"nbd+unix:///records?socket={socket_path}",
                    "-c", f"read -P {ord('O')} 0 4k", "-c", f"write -P {ord('N')} 0 4k"],
                   check=True, stdout=subprocess.DEVNULL)
    if IS_CONTROL:
        client = connect_nbd(socket_path, "records")
    with contextlib.suppress(nbd.Error):
        client.pwrite(block, 0)
    value = chr(client.pread(BLOCK_SIZE, 0)[0])
    return value != "N", f"the second process read O and wrote N, and the block holds {value}"


run_scenario(run_case)
