"""A resent write is applied once, and each sector is linearizable. The documents except only
NVMe/TCP and iSCSI, which need --allow-duplicate-writes for a shared volume.

QEMU (reconnect-delay) on db1 writes FIRST to a shared volume. The pool applies it, and db1's
gateway crashes before it gets the reply. db2 reads FIRST and then writes SECOND. db1's gateway
restarts.
--control crashes the owner instead of the gateway, so that the gateway resends the request.
"""

import subprocess

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, make_group_prefix, register_host,
                            run_scenario, set_packet_filter, start_cluster, start_gateway,
                            start_process, wait_until)

GROUP_ID = 4001
FIRST_BYTE = 0x11
SECOND_BYTE = 0x22
MARK_RULE = f"meta skgid {GROUP_ID} ct mark set 1"


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.run(
        "volume", "create", "records", "--size", "64M", "--shared", "--controller", "pair0-a"
    )
    set_packet_filter(MARK_RULE)
    db1 = register_host(cluster, "db1", "records").with_prefix(make_group_prefix(GROUP_ID))
    start_gateway(
        stack, register_host(cluster, "db2", "records"), "records", directory / "db2.sock"
    )
    other_client = connect_nbd(directory / "db2.sock", "records")
    other_client.pwrite(bytes(BLOCK_SIZE), 0)
    socket_path = directory / "db1.sock"
    gateway = start_gateway(stack, db1, "records", socket_path)
    output_path = directory / "qemu.txt"
    qemu = start_process(
        stack,
        [
            "stdbuf",
            "-oL",
            "qemu-io",
            "--image-opts",
            (
                f"driver=nbd,export=records,server.type=unix,server.path={socket_path},"
                "reconnect-delay=86400"
            ),
        ],
        stdin=subprocess.PIPE,
        stdout=output_path.open("w"),
        stderr=subprocess.STDOUT,
        text=True,
        bufsize=1,
    )
    qemu.stdin.write("write -P 1 0 4k\n")
    wait_until(lambda: "wrote" in output_path.read_text(), "QEMU's first write")

    set_packet_filter(MARK_RULE, "ct mark 1 ct direction reply drop")  # Holds the reply back.
    qemu.stdin.write(f"write -P {FIRST_BYTE} 0 4k\n")
    wait_until(lambda: other_client.pread(BLOCK_SIZE, 0)[0] == FIRST_BYTE, "db2 reads FIRST")
    if not IS_CONTROL:
        gateway.kill()
        gateway.wait()
    other_client.pwrite(bytes([SECOND_BYTE]) * BLOCK_SIZE, 0)
    assert other_client.pread(BLOCK_SIZE, 0)[0] == SECOND_BYTE
    if IS_CONTROL:
        cluster.run_dev("kill", "pair0-a")
    set_packet_filter()
    if not IS_CONTROL:
        start_gateway(stack, db1, "records", socket_path)
    wait_until(
        lambda: output_path.read_text().count("wrote") == 2 or "failed" in output_path.read_text(),
        "QEMU's second write ends",
        60,
    )
    value = other_client.pread(BLOCK_SIZE, 0)[0]
    return (
        value != SECOND_BYTE,
        f"db2 read {FIRST_BYTE:#x}, wrote and read {SECOND_BYTE:#x}, and now reads {value:#x}",
    )


run_scenario(run_case)
