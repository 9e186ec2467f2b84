# Known issue: shows in every run.
"""A resent write applies once, also if its gateway crashes twice.

A gateway crashes while its client has an unread write reply. The client reconnects, and a second
process reads O and writes N. The gateway crashes again. The client reconnects and resends O, which
succeeds and undoes N. --control leaves the second crash out.
"""

from client_support import IS_CONTROL, connect_nbd, run_scenario, start_gateway
from resend_support import (check_resend, crash_and_restart_gateway, overwrite_first_block,
                            start_records_cluster, write_without_reading_replies)


def run_case(stack, directory):
    cluster = start_records_cluster(stack, directory)
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    write_without_reading_replies(client)
    gateway = crash_and_restart_gateway(stack, cluster, gateway, socket_path)
    client = connect_nbd(socket_path, "records")
    overwrite_first_block(socket_path)
    if not IS_CONTROL:
        crash_and_restart_gateway(stack, cluster, gateway, socket_path)
        client = connect_nbd(socket_path, "records")
    return check_resend(client)


run_scenario(run_case)
