# Known issue: shows in every run.
"""The only process that has ever written a volume resumes after an orderly gateway restart.

A client behind a forking proxy writes five blocks and is idle. A second gateway of the machine
attaches and stops without a client. The volume moves. The first gateway later restarts on SIGTERM,
and all writes of the client get EPERM. The record of a proxied writer is never refreshed, so the
attach and the move count however long ago they were.
--rolling-restart restarts the controllers instead of moving the volume.
--control leaves the second gateway out.
"""

import select
import socket
import sys
import time

import nbd

from client_support import (BLOCK_SIZE, IS_CONTROL, run_scenario, start_cluster, start_gateway,
                            start_process, stop_gateway)

WRITE_COUNT = 5
QUERY_WAIT_SECONDS = 2.5  # A gateway queries the writers every second.
# Like `socat TCP-LISTEN:PORT,fork UNIX-CONNECT:PATH`, with an inherited listening socket.
PROXY = """
import os
import select
import socket
import sys
listener = socket.socket(fileno=int(sys.argv[1]))
while True:
    client = listener.accept()[0]
    if os.fork() == 0:
        try:
            listener.close()
            server = socket.socket(socket.AF_UNIX)
            server.connect(sys.argv[2])
            while True:
                source = select.select([client, server], [], [])[0][0]
                if not (data := source.recv(65536)):
                    break
                (server if source is client else client).sendall(data)
        finally:
            os._exit(0)
    client.close()
"""


def connect_proxy(listener):
    client = nbd.NBD()
    client.set_export_name("records")
    client.connect_tcp("127.0.0.1", str(listener.getsockname()[1]))
    return client


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.create_volume("records", "4M", controller="pair0-a")
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    start_process(stack, [sys.executable, "-c", PROXY, listener.fileno(), socket_path],
                  pass_fds=[listener.fileno()])
    client = connect_proxy(listener)
    for index in range(WRITE_COUNT):
        client.pwrite(b"O" * BLOCK_SIZE, index * BLOCK_SIZE)
    if not IS_CONTROL:
        stop_gateway(start_gateway(stack, cluster, "records", directory / "second.sock"))
    if "--rolling-restart" in sys.argv:
        cluster.run("snapshot", "create", "records@checkpoint")
        cluster.wait_for_pools(takeover_possible=True)
        cluster.run("rolling-restart", "--ignore-host-paths")
    else:
        cluster.run("volume", "move", "records", "--to", "pair0-b")
    assert client.pread(BLOCK_SIZE, 0) == b"O" * BLOCK_SIZE
    time.sleep(QUERY_WAIT_SECONDS)
    stop_gateway(gateway)
    assert select.select([client.aio_get_fd()], [], [], 30)[0]
    start_gateway(stack, cluster, "records", socket_path)
    try:
        connect_proxy(listener).pwrite(b"N" * BLOCK_SIZE, WRITE_COUNT * BLOCK_SIZE)
    except nbd.Error as error:
        return True, f"the only writer's new write failed: {error}"
    return False, "the only writer's new write succeeded"


run_scenario(run_case)
