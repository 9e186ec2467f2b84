# Known issue: shows in every run.
"""The only process that has ever written a volume resumes after a crash of its gateway.

The pair runs b565d36. A second gateway of the machine is attached, and never has a client. The
first gateway crashes while its client has five unread write replies. Every later write of the
client gets EPERM. --control runs this release on the pair.
"""

import nbd

from client_support import BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_gateway
from resend_support import (MAX_DIGEST_COUNT, crash_and_restart_gateway, start_records_cluster,
                            write_without_reading_replies)


def run_case(stack, directory):
    cluster = start_records_cluster(stack, directory, is_earlier_release=not IS_CONTROL)
    start_gateway(stack, cluster, "records", directory / "standby.sock")
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    write_without_reading_replies(client, MAX_DIGEST_COUNT + 1)
    crash_and_restart_gateway(stack, cluster, gateway, socket_path)
    try:
        connect_nbd(socket_path, "records").pwrite(b"N" * BLOCK_SIZE, 0)
    except nbd.Error as error:
        return True, f"the client's new write failed: {error}"
    return False, "the client's new write succeeded"


run_scenario(run_case)
