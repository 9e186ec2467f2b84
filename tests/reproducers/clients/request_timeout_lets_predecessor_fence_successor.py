"""A replaced library process with a request_timeout never fences its successor.

A successor with the same instance_name opens `records`, which fences the first process there, and
writes N to `archive` in another pair. The first process has no path to the first pair. Its session
check there ends with its request_timeout of 2 s, which counts as an answer. It opens `archive`,
fences its successor and writes O.
--control sets no request_timeout.
"""

from harness.client_processes import HOST_PORTS, build_program
from harness.hosts import register_host
from harness.packet_filter import set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import (ISOLATED_GROUP_ID, SOURCE, LibraryProcess, make_isolatable_view,
                                    read_first_byte)

NAME_OPTION = ".instance_name = arguments[2]"
TIMEOUT_OPTION = ", .request_timeout = std::chrono::seconds(2)"


def run_case(stack, directory):
    assert NAME_OPTION in SOURCE
    options = NAME_OPTION if IS_CONTROL else NAME_OPTION + TIMEOUT_OPTION
    build_program(directory, SOURCE.replace(NAME_OPTION, options))
    cluster = enter_cluster(stack, directory, "--pairs", 2, pool_size="128M")
    cluster.create_volume("records", "4M", "pair0-a")
    cluster.create_volume("archive", "4M", "pair1-b")
    host = register_host(cluster, "db1", "records", "archive")
    predecessor = LibraryProcess(stack, directory, make_isolatable_view(host), "db")
    predecessor.open_and_write("records", "A")
    ports = ", ".join(str(port) for ports in HOST_PORTS.values() for port in ports)
    set_packet_filter(f"meta skgid {ISOLATED_GROUP_ID} tcp dport {{ {ports} }} drop")

    successor = LibraryProcess(stack, directory, host, "db")
    successor.open_and_write("records", "N").open_and_write("archive", "N")
    open_result = predecessor.execute_command("open", "archive")
    if open_result == "ok":
        predecessor.execute_command("write", "O")
    value = read_first_byte(stack, directory, cluster, "archive")
    write_result = successor.execute_command("write", "P")
    return value != "N" or "newer incarnation" in write_result, (
        f"the predecessor's open_volume: {open_result}\nthe block holds {value!r}\n"
        f"the successor's next write: {write_result}")


run_scenario(run_case)
