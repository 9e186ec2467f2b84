"""A new process can write a shared volume through a gateway that has never stopped.

The gateway of db1 runs in a PID namespace, as in a container, and is the first writer of a shared
volume. One of its clients is killed with unanswered reads. db2 attaches and detaches. Every later
client of db1's gateway gets EPERM for its writes.
--control attaches db2 before the reader is killed.
--mapping does the same, but then maps a third host, which never attaches.
"""

import sys
import time

import nbd

from harness.client_processes import (connect_nbd, make_block, start_gateway, start_process,
                                      stop_gateway)
from harness.hosts import register_sharing_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

IS_MAPPING = "--mapping" in sys.argv
READER = """
import nbd
import os
import sys
client = nbd.NBD()
client.set_export_name("records")
client.connect_unix(sys.argv[1])
for _ in range(32):
    client.aio_pread(nbd.Buffer(1 << 20), 0)
os.kill(os.getpid(), 9)
"""


def write_block(socket_path):
    client = connect_nbd(socket_path, "records")
    try:
        client.pwrite(make_block("new"), 0)
        return "ok"
    except nbd.Error as error:
        return str(error)
    finally:
        client.shutdown()


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M", "--shared")
    db1, db2 = (register_sharing_host(cluster, name, "records") for name in ("db1", "db2"))
    db1 = db1.with_prefix(["unshare", "--pid", "--kill-child", "--mount-proc"])
    socket_path = directory / "db1.sock"
    start_gateway(stack, db1, "records", socket_path)
    if IS_CONTROL or IS_MAPPING:
        other_gateway = start_gateway(stack, db2, "records", directory / "db2.sock")
    assert write_block(socket_path) == "ok"
    start_process(stack, [sys.executable, "-c", READER, socket_path]).wait(30)
    time.sleep(1)
    if IS_MAPPING:
        register_sharing_host(cluster, "db3", "records")
    elif not IS_CONTROL:
        other_gateway = start_gateway(stack, db2, "records", directory / "db2.sock")
    results = [write_block(socket_path)]
    stop_gateway(other_gateway)
    time.sleep(3)
    results.append(write_block(socket_path))
    return results != ["ok", "ok"], f"the writes with and without db2 got {results}"


run_scenario(run_case)
