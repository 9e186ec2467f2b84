"""A resend is refused on any connection of its process if it could undo another process's write.

A client has two connections. Its write of O on the first is applied, and it closes that connection
without reading the reply. A second process reads O and writes N. The client resends O on its other
connection, which succeeds and undoes N, because only a handshake creates expected resends.
--other-export-name resends on a new connection to the default export instead.
--control resends on a new connection to the named export.
"""

import contextlib
import select
import subprocess
import sys
from pathlib import Path

import nbd

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_cluster,
                            start_gateway, wait_until)


def count_connections(gateway):
    """Return the number of open sockets that the gateway has accepted. They keep its bind name."""
    lines = Path("/proc/net/unix").read_text().splitlines()
    return sum(line.endswith(f"/.pairstore-{gateway.pid}") for line in lines) - 1


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.create_volume("records", "4M")
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    first_client, client = (connect_nbd(socket_path, "records") for _ in range(2))
    assert client.can_multi_conn()
    first_client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"O" * BLOCK_SIZE)), 0)
    assert select.select([first_client.aio_get_fd()], [], [], 30)[0]
    del first_client  # Closes the socket without NBD_CMD_DISC.
    wait_until(lambda: count_connections(gateway) == 1, "the gateway closes the connection")
    subprocess.run(["qemu-io", "-f", "raw", f"nbd+unix:///records?socket={socket_path}",
                    "-c", f"read -P {ord('O')} 0 4k", "-c", f"write -P {ord('N')} 0 4k"],
                   check=True, stdout=subprocess.DEVNULL)
    if IS_CONTROL or "--other-export-name" in sys.argv:
        client = connect_nbd(socket_path, "records" if IS_CONTROL else "")
    with contextlib.suppress(nbd.Error):
        client.pwrite(b"O" * BLOCK_SIZE, 0)
    value = chr(client.pread(BLOCK_SIZE, 0)[0])
    return value != "N", f"the second process read O and wrote N, and the block holds {value}"


run_scenario(run_case)
