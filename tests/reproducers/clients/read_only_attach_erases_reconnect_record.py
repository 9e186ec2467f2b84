"""A reconnecting process gets EPERM for writes if another writer has claimed the volume.

QEMU (reconnect-delay) on db1 holds the write OLD while its gateway is stopped. db2 takes the volume
and writes NEW. Meanwhile db1 attaches the volume read-only on the same socket, which is all that it
may do while db2 writes. After db2 has detached, db1 attaches for writing again.
--control leaves the read-only attachment out.
"""

import contextlib
import subprocess
import time

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, register_host, run_scenario,
                            start_cluster, start_gateway, start_process, stop_gateway, wait_until)

ATTEMPT_COUNT = 4
OLD_BYTE = 0x11
NEW_BYTE = 0x22


def run_attempt(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.create_volume("records")
    db1 = register_host(cluster, "db1", "records")
    db2 = register_host(cluster, "db2", "records")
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
    )

    def send_command(command):
        qemu.stdin.write(command + "\n")
        qemu.stdin.flush()

    send_command("write -P 1 0 4k")
    wait_until(lambda: "wrote" in output_path.read_text(), "QEMU's first write")
    stop_gateway(gateway)
    send_command(f"write -P {OLD_BYTE} 0 4k")

    other_gateway = start_gateway(stack, db2, "records", directory / "db2.sock")
    other_client = connect_nbd(directory / "db2.sock", "records")
    other_client.pwrite(bytes([NEW_BYTE]) * BLOCK_SIZE, 0)
    other_client.shutdown()
    if not IS_CONTROL:
        gateway = start_gateway(stack, db1, "records", socket_path, "--read-only")
        time.sleep(8)  # QEMU's next attempt.
        stop_gateway(gateway)
    stop_gateway(other_gateway)

    start_gateway(stack, db1, "records", socket_path)
    wait_until(
        lambda: output_path.read_text().count("wrote") == 2 or "failed" in output_path.read_text(),
        "QEMU's second write ends",
        60,
    )
    print(output_path.read_text())
    value = connect_nbd(socket_path, "records").pread(BLOCK_SIZE, 0)[0]
    if value == NEW_BYTE:
        return False, "QEMU's kept write was refused, and the block holds db2's data"
    return True, f"QEMU's kept write ({value:#x}) replaced db2's acknowledged write ({NEW_BYTE:#x})"


def run_case(_, directory):
    # If QEMU happens to be connected when the read-only gateway stops, its record survives.
    for index in range(1 if IS_CONTROL else ATTEMPT_COUNT):
        (directory / str(index)).mkdir()
        with contextlib.ExitStack() as stack:
            is_bug, message = run_attempt(stack, directory / str(index))
        if is_bug:
            break
    return is_bug, message


run_scenario(run_case)
