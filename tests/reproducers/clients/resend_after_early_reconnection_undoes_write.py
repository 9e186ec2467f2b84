"""A resent write applies once, also if its client is the first to reconnect.

A client's write of O is applied, and the gateway crashes before the client reads the reply. The
client reconnects, which replaces its record. A second process reads O and writes N. The client then
resends O, which succeeds and undoes N. --control reconnects after the write of N.
"""

import contextlib
import select
import subprocess

import nbd

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_cluster,
                            start_gateway)


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M", "--shared")
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"O" * BLOCK_SIZE)), 0)
    assert select.select([client.aio_get_fd()], [], [], 30)[0]
    gateway.kill()
    gateway.wait()
    start_gateway(stack, cluster, "records", socket_path)
    if not IS_CONTROL:
        client = connect_nbd(socket_path, "records")
    subprocess.run(["qemu-io", "-f", "raw", f"nbd+unix:///records?socket={socket_path}",
                    "-c", f"read -P {ord('O')} 0 4k", "-c", f"write -P {ord('N')} 0 4k"],
                   check=True, stdout=subprocess.DEVNULL)
    if IS_CONTROL:
        client = connect_nbd(socket_path, "records")
    with contextlib.suppress(nbd.Error):
        client.pwrite(b"O" * BLOCK_SIZE, 0)
    value = chr(client.pread(BLOCK_SIZE, 0)[0])
    return value != "N", f"the second process read O and wrote N, and the block holds {value}"


run_scenario(run_case)
