"""A gateway replaces only a gateway of its machine that has exited.

Gateway 1 serves a client from a private mount namespace, as under systemd's PrivateTmp=yes or in a
container. A plain `attach` of the same volume, without --force, then starts on another socket.
--unlink uses one namespace, and removes the socket file of gateway 1 after its client has
connected.
--control leaves the socket of gateway 1 visible.
"""

import os
import sys

import nbd

from harness.client_processes import connect_nbd, make_block, start_gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

USES_UNLINK = "--unlink" in sys.argv


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    host = register_host(cluster, "db1", "records")
    (directory / "private").mkdir()
    socket_path = directory / "private" / "1.sock"
    view = host
    if not IS_CONTROL and not USES_UNLINK:
        view = host.with_prefix(
            [
                "unshare",
                "--mount",
                "sh",
                "-ec",
                'mount -t tmpfs none "$0"; exec "$@"',
                socket_path.parent,
            ]
        )

    def get_visible_path(process_id):
        return f"/proc/{process_id}/root{socket_path}"

    gateway = start_gateway(stack, view, "records", socket_path, visible_path=get_visible_path)
    client = connect_nbd(get_visible_path(gateway.pid), "records")
    client.pwrite(make_block("before"), 0)
    if USES_UNLINK and not IS_CONTROL:
        os.unlink(socket_path)

    refusal = host.run("attach", "records", "--socket", directory / "2.sock", expected_status=1)
    assert "attached for writing by the gateway" in refusal.stderr
    assert gateway.poll() is None
    try:
        client.pwrite(make_block("after"), 0)
    except nbd.Error as error:
        return (
            True,
            f"a plain attach fenced the running gateway; its client's write failed: {error}",
        )
    return False, "the client of the running gateway still writes"


run_scenario(run_case)
