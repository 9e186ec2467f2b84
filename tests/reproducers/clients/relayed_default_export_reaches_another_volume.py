# Known issue: shows in every run.
"""A reconnecting client never reaches another volume.

A client reaches the default export through a relay that it starts for each connection, like
`ssh HOST nc -U PATH`. The gateway for 'records' is replaced by one for 'images'. The client
reconnects through a new relay, and its write lands in 'images'. --control names the export.
"""

import sys

import nbd

from client_support import (BLOCK_SIZE, IS_CONTROL, run_scenario, start_cluster, start_gateway,
                            stop_gateway)
from writer_support import read_first_byte

RELAY = """
import select
import socket
import sys
client, server = socket.socket(fileno=0), socket.socket(socket.AF_UNIX)
server.connect(sys.argv[1])
while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
    (server if source is client else client).sendall(data)
"""


def write_through_relay(socket_path):
    client = nbd.NBD()
    client.set_export_name("records" if IS_CONTROL else "")
    client.connect_command([sys.executable, "-c", RELAY, str(socket_path)])
    client.pwrite(b"R" * BLOCK_SIZE, 0)
    return client


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    for name in ("records", "images"):
        cluster.create_volume(name, "4M")
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    client = write_through_relay(socket_path)
    stop_gateway(gateway)
    del client
    start_gateway(stack, cluster, "images", socket_path)
    try:
        write_through_relay(socket_path)
    except nbd.Error as error:
        return False, f"the reconnecting client is refused: {error}"
    value = read_first_byte(stack, directory, cluster, "images")
    return value == "R", f"the write for 'records' succeeded, and 'images' holds {value!r}"


run_scenario(run_case)
