#!/usr/bin/python3
"""Of several gateways that start at once on one socket, the one that serves it can be fenced.

Each takes the other for its own predecessor. One should serve the socket, and the others exit.
"""

import subprocess

import nbd

from harness.attachment import connect_uri
from harness.client_processes import is_listening
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until

GATEWAY_COUNT = 1 if IS_CONTROL else 3
ROUND_COUNT = 20


def run_round(cluster, volume):
    """Return the failure, or None if a client of the socket can write."""
    socket_path = cluster.directory / f"{volume}.sock"
    command = cluster.make_command("attach", volume, "--socket", socket_path)
    processes = [subprocess.Popen(command) for _ in range(GATEWAY_COUNT)]
    for process in processes:
        cluster.resources.callback(process.kill)

    def count_running_gateways():
        return sum(process.poll() is None for process in processes)

    try:
        wait_until(lambda: count_running_gateways() == 0
                   or (count_running_gateways() == 1 and is_listening(socket_path)),
                   "at most one gateway runs, and it listens")
        connect_uri(f"nbd+unix:///{volume}?socket={socket_path}").pwrite(bytes(512), 0)
    except (AssertionError, TimeoutError, nbd.Error) as error:
        return f"{count_running_gateways()} gateways run: {error}"
    return None


def run_case():
    with start_cluster() as cluster:
        for index in range(ROUND_COUNT):
            if failure := run_round(cluster, cluster.create_volume(f"v{index}", "1M")):
                return True, f"round {index}: {failure}"
        return False, "one gateway serves the socket, and its client can write"


if __name__ == "__main__":
    run_script(run_case)
