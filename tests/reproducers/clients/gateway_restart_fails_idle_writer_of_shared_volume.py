"""QEMU with reconnect-delay survives a gateway restart without errors, on a shared volume too.

QEMU has no unanswered request when its gateway restarts on SIGTERM. Another host has the shared
volume attached, and never writes. QEMU's next write fails, and so does every later one.
--crashed-peer kills the other host's gateway before QEMU starts.
--control stops the other host's gateway before QEMU starts.
"""

import subprocess
import sys

from harness.client_processes import start_gateway, start_process, stop_gateway
from harness.hosts import register_sharing_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.waiting import wait_until


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M", "--shared")
    db1, db2 = (register_sharing_host(cluster, name, "records") for name in ("db1", "db2"))
    other_gateway = start_gateway(stack, db2, "records", directory / "db2.sock")
    if IS_CONTROL:
        stop_gateway(other_gateway)
    elif "--crashed-peer" in sys.argv:
        other_gateway.kill()
    socket_path = directory / "db1.sock"
    gateway = start_gateway(stack, db1, "records", socket_path)
    output_path = directory / "qemu.txt"
    options = (f"driver=nbd,export=records,server.type=unix,server.path={socket_path},"
               "reconnect-delay=86400")
    qemu = start_process(stack, ["stdbuf", "-oL", "qemu-io", "--image-opts", options],
                         stdin=subprocess.PIPE, stdout=output_path.open("w"),
                         stderr=subprocess.STDOUT, text=True, bufsize=1)

    def write_block():
        count = output_path.read_text().count("wrote")
        qemu.stdin.write("write 0 4k\n")
        wait_until(lambda: output_path.read_text().count("wrote") > count
                   or "failed" in output_path.read_text(), "QEMU's write ends")
        return "failed" not in output_path.read_text()

    assert write_block()
    stop_gateway(gateway)
    start_gateway(stack, db1, "records", socket_path)
    is_written = write_block()
    return not is_written, f"QEMU's write after the restart succeeded: {is_written}"


run_scenario(run_case)
