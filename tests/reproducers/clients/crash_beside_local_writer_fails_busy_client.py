# Known issue: shows in every run.
"""A busy client resumes after its gateway's crash if nobody else has written its blocks.

A client has five unread write replies. A second process writes another block, and the gateway
crashes. Every later write of the client gets EPERM. --control leaves the second process out.
"""

import nbd

from client_support import BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_gateway
from resend_support import (MAX_DIGEST_COUNT, crash_and_restart_gateway, run_qemu_commands,
                            start_records_cluster, write_without_reading_replies)


def run_case(stack, directory):
    cluster = start_records_cluster(stack, directory)
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    write_without_reading_replies(client, MAX_DIGEST_COUNT + 1)
    if not IS_CONTROL:
        assert run_qemu_commands(socket_path, "write 1M 4k").returncode == 0
    crash_and_restart_gateway(stack, cluster, gateway, socket_path)
    try:
        connect_nbd(socket_path, "records").pwrite(b"N" * BLOCK_SIZE, 0)
    except nbd.Error as error:
        return True, f"the client's new write failed: {error}"
    return False, "the client's new write succeeded"


run_scenario(run_case)
