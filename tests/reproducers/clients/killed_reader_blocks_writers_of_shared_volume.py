"""A new process can write a shared volume through a gateway that has never stopped.

Two hosts have a shared volume attached. The gateway of db1 runs in a PID namespace, as in a
container. One of its clients is killed with unanswered reads. Every later client of that gateway
gets EPERM for its writes, also after db2 has detached.
--control lets the reader finish its requests.
--same-process uses no namespace: one process closes a connection with unanswered reads, opens
another and writes.
"""

import sys
import time

import nbd

from harness.client_processes import (connect_nbd, make_block, start_gateway, start_process,
                                      stop_gateway)
from harness.hosts import register_sharing_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

IS_SAME_PROCESS = "--same-process" in sys.argv
READER = """
import nbd, os, sys, time
client = nbd.NBD()
client.set_export_name("records")
client.connect_unix(sys.argv[1])
for _ in range(int(sys.argv[2])):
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
    if not IS_SAME_PROCESS:
        db1 = db1.with_prefix(["unshare", "--pid", "--kill-child", "--mount-proc"])
    socket_path = directory / "db1.sock"
    start_gateway(stack, db1, "records", socket_path)
    other_gateway = start_gateway(stack, db2, "records", directory / "db2.sock")
    assert write_block(socket_path) == "ok"
    read_count = 0 if IS_CONTROL else 32
    if IS_SAME_PROCESS:
        client = connect_nbd(socket_path, "records")
        for _ in range(read_count):
            client.aio_pread(nbd.Buffer(1 << 20), 0)
        del client
    else:
        start_process(stack, [sys.executable, "-c", READER, socket_path, read_count]).wait(30)
    time.sleep(1)
    results = [write_block(socket_path)]
    stop_gateway(other_gateway)
    time.sleep(3)
    results.append(write_block(socket_path))
    return results != ["ok", "ok"], f"the writes with and without db2 got {results}"


run_scenario(run_case)
