"""A second writer of the same machine gets an error that names the holder.

Trigger: a gateway serves a connected client. Its socket file is removed, and the same `attach` runs
again without --force, as a start script with `rm -f SOCKET` does when it is run twice.
Effect: the second gateway starts, and fences the running one, whose client gets EPERM for every
write. With another socket path, or without the file SOCKET.exports, the same attach is refused.
--control leaves the socket file in place.
"""

import subprocess
import time

import nbd

from harness.client_processes import connect_nbd, make_block, start_gateway, start_process
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    host = register_host(cluster, "db1", cluster.create_volume("records", "4M"))
    socket_path = directory / "nbd.sock"
    start_gateway(stack, host, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    client.pwrite(make_block("first"), 0)
    if not IS_CONTROL:
        socket_path.unlink()
    process = start_process(stack, host.make_command("attach", "records", "--socket", socket_path),
                            stderr=subprocess.DEVNULL)
    deadline = time.monotonic() + 6
    try:
        while time.monotonic() < deadline:
            client.pwrite(make_block("later"), 0)
            time.sleep(0.1)
    except nbd.Error as error:
        return True, f"the running gateway's client got: {error}"
    return False, f"the client still writes, and the second attach has status {process.poll()}"


run_scenario(run_case)
