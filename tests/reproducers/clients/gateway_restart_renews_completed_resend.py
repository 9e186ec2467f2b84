# Known issue: shows in every run.
"""A resend that has succeeded under the volume's other export name is not expected again.

A client closes its connection to the named export with an unread write reply, and resends the write
on the default export, which succeeds. A second process writes another block, and the gateway
restarts on SIGTERM. The client's new write of the same range and data gets EPERM, because the
record of the named export remains, and has_other_export_resends is not stored in the file.
--control resends on the named export.
"""

import select
import subprocess
from pathlib import Path

import nbd

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_cluster,
                            start_gateway, stop_gateway, wait_until)


def count_connections(gateway):
    """Return the number of open sockets that the gateway has accepted. They keep its bind name."""
    lines = Path("/proc/net/unix").read_text().splitlines()
    return sum(line.endswith(f"/.pairstore-{gateway.pid}") for line in lines) - 1


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.create_volume("records", "4M")
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    block = b"O" * BLOCK_SIZE
    client = connect_nbd(socket_path, "records")
    client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(block)), 0)
    assert select.select([client.aio_get_fd()], [], [], 30)[0]
    del client  # Closes the socket without NBD_CMD_DISC.
    wait_until(lambda: count_connections(gateway) == 0, "the gateway closes the connection")
    export_name = "records" if IS_CONTROL else ""
    client = connect_nbd(socket_path, export_name)
    client.pwrite(block, 0)
    client.shutdown()
    wait_until(lambda: count_connections(gateway) == 0, "the gateway closes the connection")
    subprocess.run(["qemu-io", "-f", "raw", f"nbd+unix:///records?socket={socket_path}",
                    "-c", f"write -P {ord('N')} 1M 4k"], check=True, stdout=subprocess.DEVNULL)
    stop_gateway(gateway)
    start_gateway(stack, cluster, "records", socket_path)
    client = connect_nbd(socket_path, export_name)
    try:
        client.pwrite(block, 0)
    except nbd.Error as error:
        return True, f"the new write failed with {error.errno}"
    return False, "the new write succeeded"


run_scenario(run_case)
