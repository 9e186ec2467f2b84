"""`volume unmap` fences the running processes of a host, also on a shared volume. No write of
theirs is applied again, even once the volume is mapped again.

QEMU (reconnect-delay) on db1 holds the write OLD because its gateway has crashed. The operator
fences db1 with `volume unmap`, and db2 writes NEW. Later db1 is mapped again and its gateway
starts.
--control uses an unshared volume.
"""

import subprocess

from client_support import (BLOCK_SIZE, IS_CONTROL, connect_nbd, register_host, run_scenario,
                            start_cluster, start_gateway, start_process, stop_gateway, wait_until)

OLD_BYTE = 0x11
NEW_BYTE = 0x22


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.run(
        "volume", "create", "records", "--size", "64M", *([] if IS_CONTROL else ["--shared"])
    )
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
        bufsize=1,
    )
    qemu.stdin.write("write -P 1 0 4k\n")
    wait_until(lambda: "wrote" in output_path.read_text(), "QEMU's first write")
    gateway.kill()
    gateway.wait()
    qemu.stdin.write(f"write -P {OLD_BYTE} 0 4k\n")

    cluster.run("volume", "unmap", "records", "db1")
    other_gateway = start_gateway(stack, db2, "records", directory / "db2.sock")
    other_client = connect_nbd(directory / "db2.sock", "records")
    other_client.pwrite(bytes([NEW_BYTE]) * BLOCK_SIZE, 0)
    other_client.shutdown()
    stop_gateway(other_gateway)
    cluster.run("volume", "map", "records", "db1")

    start_gateway(stack, db1, "records", socket_path)
    wait_until(
        lambda: output_path.read_text().count("wrote") == 2 or "failed" in output_path.read_text(),
        "QEMU's second write ends",
        60,
    )
    value = connect_nbd(socket_path, "records").pread(BLOCK_SIZE, 0)[0]
    if value == NEW_BYTE:
        return False, "QEMU's kept write was refused, and the block holds db2's data"
    return (
        True,
        (
            f"a write from before the fence ({value:#x}) replaced db2's acknowledged write"
            f" ({NEW_BYTE:#x})"
        ),
    )


run_scenario(run_case)
