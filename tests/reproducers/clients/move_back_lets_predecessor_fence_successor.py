"""A replaced library process never fences its successor, also after its volume has moved back.

The first process follows `records` out of a pool and is paused. The volume moves back. A successor
with the same instance_name opens it, which fences the first process there, and writes N to
`archive` in a third pool. The first process resumes without a path to the first pool, which it
takes for one that all its volumes have left. It opens `archive`, fences its successor and writes O.
--control leaves the moves out.
"""

import signal

from harness.client_processes import HOST_PORTS
from harness.hosts import register_host
from harness.packet_filter import set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import (ISOLATED_GROUP_ID, LibraryProcess, make_isolatable_view,
                                    read_first_byte)


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, "--pairs", 2, pool_size="128M")
    cluster.create_volume("records", "4M", "pair0-a")
    cluster.create_volume("archive", "4M", "pair1-b")
    host = register_host(cluster, "db1", "records", "archive")
    predecessor = LibraryProcess(stack, directory, make_isolatable_view(host), "db")
    predecessor.open_and_write("records", "A")
    if not IS_CONTROL:
        cluster.run("volume", "move", "records", "--to", "pair1-a")
    assert predecessor.execute_command("write", "B") == "ok"
    predecessor.process.send_signal(signal.SIGSTOP)
    ports = ", ".join(str(port) for ports in HOST_PORTS.values() for port in ports)
    set_packet_filter(f"meta skgid {ISOLATED_GROUP_ID} tcp dport {{ {ports} }} drop")
    if not IS_CONTROL:
        cluster.run("volume", "move", "records", "--to", "pair0-a")

    successor = LibraryProcess(stack, directory, host, "db")
    successor.open_and_write("records", "N").open_and_write("archive", "N")
    predecessor.process.send_signal(signal.SIGCONT)
    open_result = predecessor.execute_command("open", "archive")
    if open_result == "ok":
        predecessor.execute_command("write", "O")
    value = read_first_byte(stack, directory, cluster, "archive")
    write_result = successor.execute_command("write", "P")
    return value != "N" or write_result != "ok", (
        f"the predecessor's open_volume: {open_result}\nthe block holds {value!r}\n"
        f"the successor's next write: {write_result}")


run_scenario(run_case)
