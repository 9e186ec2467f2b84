"""A program can use the default export of one socket after that of another.

A backup program attaches each volume on a socket of its own in one directory, reads it through
the URI without a name, closes the handle with nbd_close(), and stops the gateway. The handshake for
the second volume is refused. There is no symbolic link and no unanswered request.
--control calls nbd_shutdown() before nbd_close().
"""

import time

import nbd

from harness.client_processes import connect_nbd, start_gateway, stop_gateway
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    for volume in ("records", "pharmacy"):
        cluster.create_volume(volume)
        socket_path = directory / f"{volume}.sock"
        gateway = start_gateway(stack, cluster, volume, socket_path, "--read-only")
        try:
            client = connect_nbd(socket_path, "")
        except nbd.Error as error:
            log_line = (cluster.directory / "log" / "gateway.log").read_text().splitlines()[-1]
            return True, f"the handshake for {volume} failed: {error}; {log_line}"
        client.pread(4096, 0)
        if IS_CONTROL:
            client.shutdown()
        del client
        time.sleep(0.5)
        stop_gateway(gateway)
    return False, "both volumes were read"


run_scenario(run_case)
