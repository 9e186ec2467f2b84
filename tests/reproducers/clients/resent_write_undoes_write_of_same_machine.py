"""A resent write applies once, also if two virtual machines of one host share a volume.

QEMU (reconnect-delay) and a second client use a shared volume through one gateway. QEMU's write of
O is applied, and the gateway crashes before it gets the reply. The gateway restarts while QEMU
waits between two attempts to reconnect, which SIGSTOP prolongs here. The second client reconnects
first, reads O and writes N. QEMU then resends O, which succeeds and undoes N.
--control runs the second client on a gateway of another host. QEMU's resend is then refused.
"""

import signal
import subprocess

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, make_group_prefix, register_host,
                            run_scenario, set_packet_filter, start_cluster, start_gateway,
                            start_process, wait_until)

GROUP_ID = 4001
MARK_RULE = f"meta skgid {GROUP_ID} ct mark set 1"


def read_character(client):
    return chr(client.pread(BLOCK_SIZE, 0)[0])


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M", "--shared")
    set_packet_filter(MARK_RULE)
    host = register_host(cluster, "db1", "records").with_prefix(make_group_prefix(GROUP_ID))
    socket_path = second_socket_path = directory / "db1.sock"
    gateway = start_gateway(stack, host, "records", socket_path)
    if IS_CONTROL:
        second_socket_path = directory / "db2.sock"
        start_gateway(stack, register_host(cluster, "db2", "records"), "records",
                      second_socket_path)
    start_gateway(stack, cluster, "records", directory / "reader.sock", "--read-only")
    reader = connect_nbd(directory / "reader.sock", "records")
    second_client = connect_nbd(second_socket_path, "records")
    second_client.pwrite(bytes(BLOCK_SIZE), 0)
    output_path = directory / "qemu.txt"
    options = (f"driver=nbd,export=records,server.type=unix,server.path={socket_path},"
               "reconnect-delay=86400")
    qemu = start_process(stack, ["stdbuf", "-oL", "qemu-io", "--image-opts", options],
                         stdin=subprocess.PIPE, stdout=output_path.open("w"),
                         stderr=subprocess.STDOUT, text=True, bufsize=1)
    qemu.stdin.write("write -P 1 0 4k\n")
    wait_until(lambda: "wrote" in output_path.read_text(), "QEMU's first write completes")

    set_packet_filter(MARK_RULE, "ct mark 1 ct direction reply drop")  # Delays the reply.
    qemu.stdin.write(f"write -P {ord('O')} 0 4k\n")
    wait_until(lambda: read_character(reader) == "O", "the pool has applied O")
    qemu.send_signal(signal.SIGSTOP)
    gateway.kill()
    gateway.wait()
    set_packet_filter()
    start_gateway(stack, host, "records", socket_path)
    second_client = connect_nbd(second_socket_path, "records")
    assert read_character(second_client) == "O"
    second_client.pwrite(b"N" * BLOCK_SIZE, 0)
    assert read_character(second_client) == "N"

    qemu.send_signal(signal.SIGCONT)
    wait_until(lambda: output_path.read_text().count("wrote") == 2
               or "failed" in output_path.read_text(), "QEMU's second write ends", 60)
    value = read_character(second_client)
    return value != "N", f"the second client read O, wrote and read N, and now reads {value}"


run_scenario(run_case)
