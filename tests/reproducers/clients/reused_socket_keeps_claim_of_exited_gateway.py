"""A gateway of the same machine takes the claim from an exited gateway.

Trigger: a gateway with two volumes is killed. It is started again with only one of them, which
docs/hosts.md allows, and the other is attached on a second socket.
Effect: the second attach is refused, and names a gateway that does not serve the volume. Waiting
does not help. It needs --force, which also leaves a fence on the first socket.
--control starts the two gateways in the other order.
"""

import subprocess
import time

from harness.client_processes import is_listening, start_gateway, start_process
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.waiting import wait_until


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    host = register_host(cluster, "db1", cluster.create_volume("records", "4M"),
                         cluster.create_volume("pharmacy", "4M"))
    gateway = start_gateway(stack, host, "records", directory / "1.sock", "pharmacy")
    time.sleep(0.5)
    gateway.kill()
    gateway.wait()
    if not IS_CONTROL:
        start_gateway(stack, host, "records", directory / "1.sock")
    time.sleep(12)
    socket_path = directory / "2.sock"
    process = start_process(stack, host.make_command("attach", "pharmacy", "--socket", socket_path),
                            stderr=subprocess.PIPE, text=True)
    wait_until(lambda: process.poll() is not None or is_listening(socket_path), "attach decides")
    if process.poll() is not None:
        return True, f"12 s after the holder's death: {process.stderr.read().strip()}"
    if IS_CONTROL:
        start_gateway(stack, host, "records", directory / "1.sock")
    return False, "the second gateway has taken the claim"


run_scenario(run_case)
