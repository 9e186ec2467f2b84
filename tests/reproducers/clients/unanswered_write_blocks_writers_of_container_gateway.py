"""A new process can write a shared volume after another one was killed during a write.

The gateway of db1 runs in a PID namespace. A client closes its socket, as at SIGKILL, while the
pool's reply to its write is delayed. Every later process gets EPERM for its writes.
--control runs the gateway in the clients' namespace.
"""

import subprocess
import time

from harness.client_processes import connect_nbd, start_gateway
from harness.hosts import register_sharing_host
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE

GROUP_ID = 4001
PID_NAMESPACE_PREFIX = ["unshare", "--pid", "--mount-proc", "--kill-child"]
MARK_RULE = f"meta skgid {GROUP_ID} ct mark set 1"


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "4M", "--shared")
    db1, db2 = (register_sharing_host(cluster, name, "records") for name in ("db1", "db2"))
    socket_path = directory / "db1.sock"
    start_gateway(stack, db2, "records", directory / "db2.sock")
    set_packet_filter(MARK_RULE)
    prefix = ([] if IS_CONTROL else PID_NAMESPACE_PREFIX) + make_group_prefix(GROUP_ID)
    start_gateway(stack, db1.with_prefix(prefix + ["--pdeathsig", "KILL"]), "records", socket_path)
    client = connect_nbd(socket_path, "records")
    client.pwrite(bytes(BLOCK_SIZE), 0)
    set_packet_filter(MARK_RULE, "ct mark 1 ct direction reply drop")
    client.aio_pwrite(b"O" * BLOCK_SIZE, 0)
    del client
    time.sleep(1)  # Nothing reports that the gateway has seen the close.
    set_packet_filter()
    time.sleep(3)  # Nor that it has ended the connection.
    command = ["qemu-io", "-f", "raw", f"nbd+unix:///records?socket={socket_path}", "-c",
               "write 4k 4k"]
    output = subprocess.run(command, capture_output=True, text=True, timeout=60).stdout.strip()
    return "wrote" not in output, f"a new process reports {output!r}"


run_scenario(run_case)
