"""A change that a manager's failure interrupts is finished exactly once.

One `host rotate` command runs with two managers. The first manager freezes just after it has
answered the command's health probe. The command times out, repeats its request on the second
manager, writes the host file and exits with 0. The host attaches with the new file. The first
manager then resumes and runs the request again, although it has the same Idempotency-Key. That
revokes the new credential, and the host's I/O fails.

--control: the first manager is killed instead of resumed.
"""

import contextlib
import os
import signal
import socket
import threading
import time

import nbd

from harness.api import get_address
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.pairs import start_second_manager
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def run_proxy(listener, address, process_id):
    """Forward all bytes unchanged, and stop process_id before the second connection."""
    for index in range(2):
        client, _ = listener.accept()
        if index == 1:
            os.kill(process_id, signal.SIGSTOP)
        server = socket.create_connection(address.split(":"))
        for pair in ((client, server), (server, client)):
            threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


def run_case():
    with start_cluster() as cluster, socket.create_server(("127.0.0.1", 9600)) as listener:
        start_second_manager(cluster)
        cluster.create_volume("records", "4M")
        host = register_host(cluster, "db1", "records")
        address = get_address(cluster, "managers")
        threading.Thread(
            target=run_proxy,
            daemon=True,
            args=(listener, address, cluster.get_process_id("manager")),
        ).start()
        operator_file = cluster.directory / "operator.toml"
        operator_file.write_text(cluster.config_path.read_text().replace(address, "127.0.0.1:9600"))
        rotated = cluster.run(
            "host",
            "rotate",
            "db1",
            "--output",
            host.host_file,
            "--timeout",
            "1s",
            "--config",
            operator_file,
            "--json",
        )
        print(f"host rotate: status 0 {rotated.stdout.split()}")
        host.host_file.write_text(host.host_file.read_text().replace("127.0.0.1:9600", address))

        with Gateway(host, ["records"]) as gateway:
            handle = gateway.connect("records")
            handle.pwrite(bytes(4096), 0)
            cluster.run_dev("kill" if IS_CONTROL else "resume", "manager")
            time.sleep(3)
            print(cluster.run("host", "list").stdout, end="")
            try:
                handle.pwrite(bytes(4096), 0)
            except nbd.Error as error:
                return True, f"the credential was rotated twice: a write fails with {error.errno}"
            return False, "the host file of `host rotate` is still valid"


run_script(run_case)
