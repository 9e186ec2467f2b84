# Known issue: shows in some runs.
"""A new process can write a shared volume after another one was killed during a write.

The gateway of db1 runs in a PID namespace. A client closes its socket, as at SIGKILL, while the
pool's reply to its write is delayed. Every later process gets EPERM for its writes.
--control runs the gateway in the clients' namespace.
"""

import time

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, make_group_prefix, register_host,
                            run_scenario, set_packet_filter, start_cluster, start_gateway)
from resend_support import PID_NAMESPACE_PREFIX, run_qemu_commands, submit_write

GROUP_ID = 4001
MARK_RULE = f"meta skgid {GROUP_ID} ct mark set 1"


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "4M", "--shared")
    db1, db2 = (register_host(cluster, name, "records") for name in ("db1", "db2"))
    socket_path = directory / "db1.sock"
    start_gateway(stack, db2, "records", directory / "db2.sock")
    set_packet_filter(MARK_RULE)
    prefix = ([] if IS_CONTROL else PID_NAMESPACE_PREFIX) + make_group_prefix(GROUP_ID)
    start_gateway(stack, db1.with_prefix(prefix + ["--pdeathsig", "KILL"]), "records", socket_path)
    client = connect_nbd(socket_path, "records")
    client.pwrite(bytes(BLOCK_SIZE), 0)
    set_packet_filter(MARK_RULE, "ct mark 1 ct direction reply drop")
    submit_write(client, b"O")
    del client
    time.sleep(1)  # Nothing reports that the gateway has seen the close.
    set_packet_filter()
    time.sleep(3)  # Nor that it has ended the connection.
    output = run_qemu_commands(socket_path, "write 4k 4k").stdout.strip()
    return "wrote" not in output, f"a new process reports {output!r}"


run_scenario(run_case)
