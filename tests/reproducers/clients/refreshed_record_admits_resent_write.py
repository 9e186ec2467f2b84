"""A write that QEMU resends to a restarted gateway does not undo another host's write.

QEMU sends a large read and a write O to a shared volume, and is paused. The write is applied, and
its reply waits in the gateway behind that of the read. db2 attaches, reads O, writes N and
detaches. 3 s later the gateway restarts and QEMU continues. It resends O, which undoes N.
--control keeps db2 attached.
"""

import signal
import subprocess
import time

from client_support import (IS_CONTROL, connect_nbd, register_host, run_scenario, start_cluster,
                            start_gateway, start_process, stop_gateway, wait_until)


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M", "--shared")
    db1, db2 = (register_host(cluster, name, "records") for name in ("db1", "db2"))
    socket_path = directory / "db1.sock"
    gateway = start_gateway(stack, db1, "records", socket_path)
    output_path = directory / "qemu.txt"
    options = (f"driver=nbd,export=records,server.type=unix,server.path={socket_path},"
               "reconnect-delay=86400")
    commands = ["write -P 1 8M 4M", "sleep 2000", "aio_read 8M 4M", "sleep 2000",
                f"aio_write -P {ord('O')} 0 4k", "aio_flush"]
    qemu = start_process(
        stack, ["stdbuf", "-oL", "qemu-io", "--image-opts", options,
                *(word for command in commands for word in ("-c", command))],
        stdout=output_path.open("w"), stderr=subprocess.STDOUT)
    wait_until(lambda: "wrote" in output_path.read_text(), "QEMU's first write ends")
    # The two run in turns, so that the read's reply precedes the write's in every run.
    for duration in (3, 1.5):
        gateway.send_signal(signal.SIGSTOP)
        qemu.send_signal(signal.SIGCONT)
        time.sleep(duration)
        qemu.send_signal(signal.SIGSTOP)
        gateway.send_signal(signal.SIGCONT)
        time.sleep(1)

    other_gateway = start_gateway(stack, db2, "records", directory / "db2.sock")
    client = connect_nbd(directory / "db2.sock", "records")
    wait_until(lambda: client.pread(512, 0)[:1] == b"O", "QEMU's write is applied", 5)
    client.pwrite(b"N" * 4096, 0)
    client.shutdown()
    if not IS_CONTROL:
        stop_gateway(other_gateway)
    time.sleep(3)
    stop_gateway(gateway)
    start_gateway(stack, db1, "records", socket_path)
    qemu.send_signal(signal.SIGCONT)
    qemu.wait(30)
    value = chr(connect_nbd(socket_path, "records").pread(512, 0)[0])
    return value != "N", f"db2 read O and wrote N, and the block holds {value!r}"


run_scenario(run_case)
