"""An expected resend is refused, whichever requests and connections of its client precede it.

A client's only write, of O, is applied, and the gateway crashes before the client reads the reply.
The client reconnects. A second process reads O and writes N. The client sends four writes to other
blocks and then resends O, which succeeds and undoes N.
--second-connection omits the four writes, and resends on a second connection.
--control omits the four writes.
"""

import contextlib
import select
import subprocess
import sys

import nbd

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_cluster,
                            start_gateway)

NEW_WRITE_COUNT = 4


def submit_write(client, value, offset):
    return client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(value * BLOCK_SIZE)), offset)


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.create_volume("records", "4M")
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    submit_write(client, b"O", 0)
    assert select.select([client.aio_get_fd()], [], [], 30)[0]
    gateway.kill()
    gateway.wait()
    start_gateway(stack, cluster, "records", socket_path)
    clients = [connect_nbd(socket_path, "records")]
    subprocess.run(["qemu-io", "-f", "raw", f"nbd+unix:///records?socket={socket_path}",
                    "-c", f"read -P {ord('O')} 0 4k", "-c", f"write -P {ord('N')} 0 4k"],
                   check=True, stdout=subprocess.DEVNULL)
    if "--second-connection" in sys.argv:
        clients.append(connect_nbd(socket_path, "records"))
    elif not IS_CONTROL:
        for index in range(1, NEW_WRITE_COUNT + 1):
            submit_write(clients[0], b"X", index * BLOCK_SIZE)
    with contextlib.suppress(nbd.Error):
        clients[-1].pwrite(b"O" * BLOCK_SIZE, 0)
    value = chr(clients[0].pread(BLOCK_SIZE, 0)[0])
    return value != "N", f"the second process read O and wrote N, and the block holds {value}"


run_scenario(run_case)
