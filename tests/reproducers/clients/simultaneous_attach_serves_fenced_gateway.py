#!/usr/bin/python3
"""Of several gateways that start at once for one unshared volume, more than one serves its socket.

Only one can write. The others should exit with the holder's name, but their clients get EPERM.
"""

import subprocess

import nbd

from harness.attachment import connect_uri
from harness.reproducer import IS_CONTROL, SetupError, run_script, start_cluster
from harness.waiting import wait_until

GATEWAY_COUNT = 3
ROUND_COUNT = 10


def wait_for_start(process, socket_path):
    wait_until(lambda: process.poll() is not None or socket_path.exists(),
               f"the gateway of {socket_path} listens or exits")


def run_round(cluster, volume):
    """Return the number of clients that can write, and of those that get an error."""
    gateways = []
    for index in range(GATEWAY_COUNT):
        socket_path = cluster.directory / f"{volume}-{index}.sock"
        process = subprocess.Popen(cluster.make_command("attach", volume, "--socket", socket_path))
        cluster.resources.callback(process.kill)
        gateways.append((process, socket_path))
        if IS_CONTROL:
            wait_for_start(process, socket_path)
    for gateway in gateways:
        wait_for_start(*gateway)
    writer_count = error_count = 0
    for process, socket_path in gateways:
        if process.poll() is not None:
            continue
        try:
            connect_uri(f"nbd+unix:///{volume}?socket={socket_path}").pwrite(bytes(512), 0)
            writer_count += 1
        except nbd.Error as error:
            print(f"{socket_path.name}: {error}")
            error_count += 1
    return writer_count, error_count


def run_case():
    with start_cluster() as cluster:
        for index in range(ROUND_COUNT):
            writer_count, error_count = run_round(cluster, cluster.create_volume(f"v{index}", "1M"))
            if writer_count != 1:
                raise SetupError(f"{writer_count} gateways can write, instead of 1")
            if error_count:
                return True, f"{error_count} gateways serve a volume that they cannot write"
        return False, "only the writing gateway serves its socket"


if __name__ == "__main__":
    run_script(run_case)
