"""A new process can write a shared volume through a gateway that has never stopped.

The gateway of db1 runs in a PID namespace, as in a container. A client closes its socket, as at
SIGKILL, with the reply to one write unread. Every later process gets EPERM for its writes.
--control reads the reply before the close.
"""

import select
import subprocess
import time

import nbd

from harness.client_processes import connect_nbd, start_gateway
from harness.hosts import register_sharing_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M", "--shared")
    db1, db2 = (register_sharing_host(cluster, name, "records") for name in ("db1", "db2"))
    socket_path = directory / "db1.sock"
    start_gateway(stack, db2, "records", directory / "db2.sock")
    container = db1.with_prefix(["unshare", "--pid", "--mount-proc", "--kill-child"])
    start_gateway(stack, container, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(4096)), 0)
    assert select.select([client.aio_get_fd()], [], [], 30)[0]
    while IS_CONTROL and client.aio_in_flight():
        client.poll(-1)
    del client
    time.sleep(1)
    result = subprocess.run(
        ["qemu-io", "-f", "raw", "-c", "write 4k 4k", f"nbd+unix:///records?socket={socket_path}"],
        capture_output=True, text=True, timeout=30)
    return "wrote" not in result.stdout, f"a new process reports {result.stdout.strip()!r}"


run_scenario(run_case)
