# Known issue: shows in some runs.
"""A resent write does not undo the write of a detached gateway, also before the pair's upgrade.

The pair runs b565d36. While a client has an unread reply to its write of O, a second gateway of the
machine attaches, reads O, writes N and stops. The first gateway crashes, and the client's resend of
O undoes N. --control runs this release on the pair.
"""

from client_support import IS_CONTROL, connect_nbd, run_scenario, start_gateway, stop_gateway
from resend_support import (check_resend, crash_and_restart_gateway, overwrite_first_block,
                            start_records_cluster, write_without_reading_replies)


def run_case(stack, directory):
    cluster = start_records_cluster(stack, directory, is_earlier_release=not IS_CONTROL)
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    write_without_reading_replies(client)
    second_gateway = start_gateway(stack, cluster, "records", directory / "second.sock")
    overwrite_first_block(directory / "second.sock")
    stop_gateway(second_gateway)
    crash_and_restart_gateway(stack, cluster, gateway, socket_path)
    return check_resend(connect_nbd(socket_path, "records"))


run_scenario(run_case)
