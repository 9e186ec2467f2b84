# Known issue: shows in every run.
"""A resent write applies once, also if the gateway runs in a container.

A gateway in a PID namespace crashes while its client has an unread write reply. A second process
reads O and writes N. Both are outside that namespace, so they count as one, and the client's resend
of O undoes N. --control runs the gateway in the clients' namespace.
"""

from client_support import IS_CONTROL, connect_nbd, run_scenario, start_gateway
from resend_support import (PID_NAMESPACE_PREFIX, check_resend, crash_and_restart_gateway,
                            overwrite_first_block, start_records_cluster,
                            write_without_reading_replies)


def run_case(stack, directory):
    cluster = start_records_cluster(stack, directory)
    view = cluster if IS_CONTROL else cluster.with_prefix(PID_NAMESPACE_PREFIX)
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, view, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    write_without_reading_replies(client)
    crash_and_restart_gateway(stack, view, gateway, socket_path)
    overwrite_first_block(socket_path)
    return check_resend(connect_nbd(socket_path, "records"))


run_scenario(run_case)
