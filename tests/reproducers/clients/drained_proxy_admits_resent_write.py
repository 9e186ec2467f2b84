"""A write that QEMU resends to a restarted gateway does not undo another host's write.

QEMU reaches a shared volume through a forking proxy. Its write O is applied, and the proxy reads
the reply, but the network drops it. db2 reads O and writes N. The gateway restarts on SIGTERM and
records the connection as drained. QEMU's connection is reset, and it resends O, which undoes N.
--control stops the gateway with SIGKILL.
--no-restart leaves the gateway running.
--single-process uses a proxy that does not fork.
--container runs the gateway in a PID namespace, and needs --no-restart.
"""

import subprocess
import sys
import time

from client_support import (IS_CONTROL, connect_nbd, register_host,
                            run_scenario, set_packet_filter, start_cluster,
                            start_gateway, start_process, stop_gateway,
                            wait_until)
from resend_support import PID_NAMESPACE_PREFIX

PROXY_PORT = 10809
# Like `socat TCP-LISTEN:PORT,fork UNIX-CONNECT:PATH`.
PROXY = """
import os
import select
import socket
import sys
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    client = listener.accept()[0]
    is_forking = sys.argv[3] == "True"
    if not is_forking or os.fork() == 0:
        try:
            if is_forking:
                listener.close()
            server = socket.socket(socket.AF_UNIX)
            server.connect(sys.argv[2])
            while True:
                source = select.select([client, server], [], [])[0][0]
                if not (data := source.recv(65536)):
                    break
                (server if source is client else client).sendall(data)
        except OSError:
            pass
        finally:
            if is_forking:
                os._exit(0)
        server.close()
    client.close()
"""


def list_client_connections():
    command = ["ss", "-Ht", "state", "established", f"dport = :{PROXY_PORT}"]
    return subprocess.check_output(command).splitlines()


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M", "--shared")
    db1, db2 = (register_host(cluster, name, "records") for name in ("db1", "db2"))
    if "--container" in sys.argv:
        db1 = db1.with_prefix(PID_NAMESPACE_PREFIX)
    socket_path = directory / "db1.sock"
    start_gateway(stack, db2, "records", directory / "db2.sock")
    gateway = start_gateway(stack, db1, "records", socket_path)
    start_process(stack, [sys.executable, "-c", PROXY, PROXY_PORT, socket_path,
                          "--single-process" not in sys.argv])
    time.sleep(1)
    output_path = directory / "qemu.txt"
    options = ("driver=nbd,export=records,server.type=inet,server.host=127.0.0.1,"
               f"server.port={PROXY_PORT},reconnect-delay=86400")
    qemu = start_process(stack, ["stdbuf", "-oL", "qemu-io", "--image-opts", options],
                         stdin=subprocess.PIPE, stdout=output_path.open("w"),
                         stderr=subprocess.STDOUT, text=True, bufsize=1)
    qemu.stdin.write("write -P 1 0 4k\n")
    wait_until(lambda: "wrote" in output_path.read_text(), "QEMU's first write ends")
    set_packet_filter(f"tcp sport {PROXY_PORT} drop")
    qemu.stdin.write(f"write -P {ord('O')} 0 4k\n")
    client = connect_nbd(directory / "db2.sock", "records")
    wait_until(lambda: client.pread(512, 0)[:1] == b"O", "QEMU's write is applied", 5)
    client.pwrite(b"N" * 4096, 0)
    if "--no-restart" not in sys.argv:
        if IS_CONTROL:
            gateway.kill()
            gateway.wait()
        else:
            stop_gateway(gateway)
        start_gateway(stack, db1, "records", socket_path)
    # QEMU's next retransmission resets its connection.
    set_packet_filter(f"tcp sport {PROXY_PORT} tcp flags & rst == 0 drop",
                      f"tcp dport {PROXY_PORT} reject with tcp reset")
    wait_until(lambda: not list_client_connections(), "QEMU's connection is reset")
    set_packet_filter()
    wait_until(lambda: output_path.read_text().count("wrote") == 2
               or "failed" in output_path.read_text(), "QEMU's write ends")
    value = chr(client.pread(512, 0)[0])
    outcome = "failed" if "failed" in output_path.read_text() else "succeeded"
    return value != "N", (f"db2 read O and wrote N, QEMU's write {outcome}, and the block holds "
                          f"{value!r}")


run_scenario(run_case)
