"""A crash does not release the claim.

Trigger: the gateway of db1 is killed while its client is connected. The volume moves. The gateway's
restart fails, here because its metrics port is in use; an offline pool of a second volume does the
same.
Effect: the failed attach releases the claim. db2 attaches without --force while db1's client still
waits with its cached data, and db1's next restart is refused.
--control leaves the move out.
"""

import socket
import subprocess

from harness.client_processes import (connect_nbd, is_listening, make_block, start_gateway,
                                      start_process)
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.waiting import wait_until


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "4M")
    first_host = register_host(cluster, "db1", "records")
    second_host = register_host(cluster, "db2", "records")
    gateway = start_gateway(stack, first_host, "records", directory / "1.sock")
    client = connect_nbd(directory / "1.sock", "records")
    client.pwrite(make_block("db1"), 0)
    gateway.kill()
    gateway.wait()
    if not IS_CONTROL:
        cluster.run("volume", "move", "records", "--to", "pair0-b")
    listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    first_host.run("attach", "records", "--socket", directory / "1.sock", "--metrics-address",
                   f"127.0.0.1:{listener.getsockname()[1]}", expected_status=1)

    socket_path = directory / "2.sock"
    process = start_process(stack, second_host.make_command("attach", "records", "--socket",
                                                            socket_path),
                            stderr=subprocess.PIPE, text=True)
    wait_until(lambda: process.poll() is not None or is_listening(socket_path), "attach decides")
    if process.poll() is None:
        return True, "db2 has taken the claim of db1's crashed gateway without --force"
    return False, f"db2 is refused: {process.stderr.read().strip()}"


run_scenario(run_case)
