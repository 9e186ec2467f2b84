"""An offline pool delays new handshakes and fails none, and a gateway serves 2,048 connections.

A gateway exports `offline` and `online`, from two pools. The host cannot reach the first pool. A
client that has a short timeout connects to `offline`, gives up and closes its socket, 2,100 times,
one connection at a time. Then a client connects to `online`.
--control leaves the first pool reachable.
"""

import socket
import struct
import time

import nbd

from harness.client_processes import connect_nbd, make_block, start_gateway
from harness.hosts import register_host
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

GROUP_ID = 4001
ATTEMPT_COUNT = 2100
NBD_OPT_GO = 7


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("offline", controller="pair0-a")
    cluster.create_volume("online", controller="pair0-b")
    host = register_host(cluster, "db1", "offline", "online").with_prefix(
        make_group_prefix(GROUP_ID)
    )
    socket_path = directory / "nbd.sock"
    start_gateway(stack, host, "offline", socket_path, "online")
    if not IS_CONTROL:
        set_packet_filter(f"meta skgid {GROUP_ID} tcp dport {{7600, 7604}} drop")
    data = struct.pack(">I", 7) + b"offline" + struct.pack(">H", 0)
    for _ in range(ATTEMPT_COUNT):
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(str(socket_path))
            if client.recv(18):
                client.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", NBD_OPT_GO, len(data)) + data)
            time.sleep(0.003)
    time.sleep(2)
    try:
        connect_nbd(socket_path, "online").pwrite(make_block("data"), 0)
    except nbd.Error as error:
        return (
            True,
            f"with no connection open, the gateway refuses a client of the online pool: {error}",
        )
    return False, "the client of the online pool is served"


run_scenario(run_case)
