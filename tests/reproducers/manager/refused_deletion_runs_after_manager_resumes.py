"""A change that a manager's failure interrupts has one outcome.

`volume delete` runs with two managers. The first freezes just after it has answered the command's
health probe. The command repeats its request on the second, which refuses it because a host writes
the volume, and exits with 1. The host later detaches. The first manager then resumes, runs the
request whose client has long gone, and deletes the volume.

--control: the first manager is killed instead of resumed.
"""

import contextlib
import os
import signal
import socket
import threading
import time

from harness.api import get_address
from harness.gateway import Gateway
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
        address = get_address(cluster, "managers")
        threading.Thread(
            target=run_proxy,
            daemon=True,
            args=(listener, address, cluster.get_process_id("manager")),
        ).start()
        operator_file = cluster.directory / "operator.toml"
        operator_file.write_text(cluster.config_path.read_text().replace(address, "127.0.0.1:9600"))
        with Gateway(cluster, ["records"]) as gateway:
            handle = gateway.connect("records")
            handle.pwrite(b"1" * 4096, 0)
            result = cluster.run(
                "volume",
                "delete",
                "records",
                "--timeout",
                "1s",
                "--config",
                operator_file,
                expected_status=1,
            )
            assert "attached for writing" in result.stderr, result.stderr
            print(f"volume delete: status 1 {result.stderr.strip()}")
            handle.pwrite(b"2" * 4096, 0)
            handle.shutdown()
        time.sleep(10)
        cluster.run_dev("kill" if IS_CONTROL else "resume", "manager")
        time.sleep(3)
        names = [volume["name"] for volume in cluster.run_json("volume", "list")["volumes"]]
        return names != ["records"], f"after the refused deletion the volumes are {names}"


run_script(run_case)
