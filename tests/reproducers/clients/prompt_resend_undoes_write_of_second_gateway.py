# Known issue: shows in some runs.
"""A resent write does not undo a write through another gateway of the machine.

A gateway crashes while its client has an unread write reply, and the client reconnects. A second
process reads O and writes N through another gateway. The client resends O before its gateway's next
query of the writers, which undoes N. --control reconnects after the write of N.
"""

from client_support import IS_CONTROL, connect_nbd, run_scenario, start_gateway
from resend_support import (check_resend, crash_and_restart_gateway, overwrite_first_block,
                            start_records_cluster, write_without_reading_replies)


def run_case(stack, directory):
    cluster = start_records_cluster(stack, directory)
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    start_gateway(stack, cluster, "records", directory / "second.sock")
    write_without_reading_replies(client)
    crash_and_restart_gateway(stack, cluster, gateway, socket_path)
    if not IS_CONTROL:
        client = connect_nbd(socket_path, "records")
    overwrite_first_block(directory / "second.sock")
    if IS_CONTROL:
        client = connect_nbd(socket_path, "records")
    return check_resend(client)


run_scenario(run_case)
