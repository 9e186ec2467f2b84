"""A client that closes without having read a write's reply cannot undo another host's write.

A client sends a write O to a shared volume, which is applied. db2 reads O and writes N. The client
closes its socket with the reply unread, reconnects and resends O, which undoes N.
--control also leaves a large read unanswered, so that the gateway does not take the close for idle.
"""

import time

import nbd
from client_support import (IS_CONTROL, connect_nbd, register_host,
                            run_scenario, start_cluster, start_gateway,
                            wait_until)


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M", "--shared")
    db1, db2 = (register_host(cluster, name, "records") for name in ("db1", "db2"))
    socket_path = directory / "db1.sock"
    start_gateway(stack, db2, "records", directory / "db2.sock")
    start_gateway(stack, db1, "records", socket_path)
    other_client = connect_nbd(directory / "db2.sock", "records")
    client = connect_nbd(socket_path, "records")
    client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"O" * 4096)), 0)
    wait_until(lambda: other_client.pread(512, 0)[:1] == b"O", "the write is applied", 5)
    other_client.pwrite(b"N" * 4096, 0)
    time.sleep(2)
    for _ in range(32 if IS_CONTROL else 0):
        client.aio_pread(nbd.Buffer(1 << 20), 0)
    del client
    time.sleep(1)
    try:
        connect_nbd(socket_path, "records").pwrite(b"O" * 4096, 0)
    except nbd.Error as error:
        print(error)
    value = chr(other_client.pread(512, 0)[0])
    return value != "N", f"db2 read O and wrote N, and the block holds {value!r}"


run_scenario(run_case)
