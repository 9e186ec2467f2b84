"""A resent write applies once, also if the pages end with their own CRC-32C.

As resent_write_undoes_write_of_same_machine.py, but each page ends with the CRC-32C of its other
bytes. All such pages have one CRC-32C, so the gateway takes the second client's write of N for
QEMU's write of O, and does not mark QEMU's record. QEMU's resend succeeds and undoes N.
--control ends each page with a CRC-32 of another polynomial. QEMU's resend is then refused.
"""

import signal
import subprocess
import zlib

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, make_group_prefix, register_host,
                            run_scenario, set_packet_filter, start_cluster, start_gateway,
                            start_process, wait_until)

DIGEST_COUNT_INDEX = 14  # In a line of SOCKET.clients.
GROUP_ID = 4001
MARK_RULE = f"meta skgid {GROUP_ID} ct mark set 1"


def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def make_page(character):
    payload = character.encode() * (BLOCK_SIZE - 4)
    checksum = zlib.crc32(payload) if IS_CONTROL else compute_crc32c(payload)
    return payload + checksum.to_bytes(4, "little")


def read_character(client):
    return chr(client.pread(BLOCK_SIZE, 0)[0])


def has_unconfirmed_write(socket_path):
    lines = socket_path.with_suffix(".sock.clients").read_text().split("\n")[1:]
    return any(line.split()[DIGEST_COUNT_INDEX] != "0" for line in lines if line)


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M", "--shared")
    set_packet_filter(MARK_RULE)
    host = register_host(cluster, "db1", "records").with_prefix(make_group_prefix(GROUP_ID))
    socket_path = directory / "db1.sock"
    gateway = start_gateway(stack, host, "records", socket_path)
    start_gateway(stack, cluster, "records", directory / "reader.sock", "--read-only")
    reader = connect_nbd(directory / "reader.sock", "records")
    page_path = directory / "page"
    page_path.write_bytes(make_page("O"))
    output_path = directory / "qemu.txt"
    options = (f"driver=nbd,export=records,server.type=unix,server.path={socket_path},"
               "reconnect-delay=86400")
    qemu = start_process(stack, ["stdbuf", "-oL", "qemu-io", "--image-opts", options],
                         stdin=subprocess.PIPE, stdout=output_path.open("w"),
                         stderr=subprocess.STDOUT, text=True, bufsize=1)
    qemu.stdin.write("write -P 1 0 4k\n")
    wait_until(lambda: "wrote" in output_path.read_text(), "QEMU's first write completes")
    wait_until(lambda: not has_unconfirmed_write(socket_path), "the gateway confirms that reply")

    set_packet_filter(MARK_RULE, "ct mark 1 ct direction reply drop")  # Delays the reply.
    qemu.stdin.write(f"write -s {page_path} 0 4k\n")
    wait_until(lambda: read_character(reader) == "O", "the pool has applied O")
    qemu.send_signal(signal.SIGSTOP)
    gateway.kill()
    gateway.wait()
    set_packet_filter()
    start_gateway(stack, host, "records", socket_path)
    second_client = connect_nbd(socket_path, "records")
    assert read_character(second_client) == "O"
    second_client.pwrite(make_page("N"), 0)
    assert read_character(second_client) == "N"

    qemu.send_signal(signal.SIGCONT)
    wait_until(lambda: output_path.read_text().count("wrote") == 2
               or "failed" in output_path.read_text(), "QEMU's second write ends", 60)
    value = read_character(second_client)
    return value != "N", f"the second client read O, wrote and read N, and now reads {value}"


run_scenario(run_case)
