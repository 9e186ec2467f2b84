# Known issue: shows in every run.
"""A resent write applies once, however many unconfirmed writes its client has.

A gateway crashes while its client has five unread write replies. The client reconnects. A second
process reads O and writes N. The client then resends O, which succeeds and undoes N.
--control has four unread replies.
"""

from client_support import IS_CONTROL, connect_nbd, run_scenario, start_gateway
from resend_support import (MAX_DIGEST_COUNT, check_resend, crash_and_restart_gateway,
                            overwrite_first_block, start_records_cluster,
                            write_without_reading_replies)


def run_case(stack, directory):
    cluster = start_records_cluster(stack, directory)
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    write_without_reading_replies(client, MAX_DIGEST_COUNT + (0 if IS_CONTROL else 1))
    crash_and_restart_gateway(stack, cluster, gateway, socket_path)
    client = connect_nbd(socket_path, "records")
    overwrite_first_block(socket_path)
    return check_resend(client)


run_scenario(run_case)
