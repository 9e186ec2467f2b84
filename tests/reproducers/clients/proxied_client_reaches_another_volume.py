"""A reconnecting process never reaches another volume.

QEMU uses the default export through an inetd-style proxy, which runs a new program for each
connection. The gateway for 'records' is replaced by one for 'images' on the same socket, and QEMU's
kept write lands in 'images'.
--control connects QEMU to the gateway's socket directly.
"""

import socket
import subprocess
import sys
import threading
import time

from client_support import (IS_CONTROL, run_scenario, start_cluster, start_gateway, start_process,
                            stop_gateway, wait_until)
from writer_support import read_first_byte

RELAY_SOURCE = """
import select
import socket
import sys
client, server = socket.socket(fileno=0), socket.socket(socket.AF_UNIX)
server.connect(sys.argv[1])
while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
    (server if source is client else client).sendall(data)
"""


def serve_proxy(listener, gateway_path):
    while True:
        with listener.accept()[0] as connection:
            subprocess.run([sys.executable, "-c", RELAY_SOURCE, gateway_path], stdin=connection,
                           stderr=subprocess.DEVNULL)


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    for name in ("records", "images"):
        cluster.create_volume(name)
    gateway_path, proxy_path = directory / "gateway.sock", directory / "proxy.sock"
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(str(proxy_path))
    listener.listen()
    threading.Thread(target=serve_proxy, args=(listener, gateway_path), daemon=True).start()
    gateway = start_gateway(stack, cluster, "records", gateway_path)
    output_path = directory / "qemu.txt"
    qemu = start_process(
        stack, ["stdbuf", "-oL", "qemu-io", "--image-opts", "driver=nbd,server.type=unix,"
                f"server.path={gateway_path if IS_CONTROL else proxy_path},reconnect-delay=600"],
        stdin=subprocess.PIPE, stdout=output_path.open("w"), text=True, bufsize=1)
    qemu.stdin.write("write -P 49 0 4k\n")
    wait_until(lambda: "wrote" in output_path.read_text(), "QEMU's first write")
    stop_gateway(gateway)
    qemu.stdin.write(f"write -P {ord('R')} 0 4k\n")
    start_gateway(stack, cluster, "images", gateway_path)
    time.sleep(8)
    value = read_first_byte(stack, directory, cluster, "images")
    return value == "R", f"after QEMU's write of 'R' for 'records', 'images' holds {value!r}"


run_scenario(run_case)
