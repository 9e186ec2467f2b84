# Known issue: shows in some runs.
"""The only active writer of a volume resumes after a crash of its gateway.

A second gateway of the machine wrote another block before the client connected, and is idle. The
client's gateway crashes with five unread write replies, and a restarted controller becomes the
owner before the client reconnects. Its later writes get EPERM. --control keeps the owner.
"""

import time

import nbd

from client_support import BLOCK_SIZE, IS_CONTROL, connect_nbd, run_scenario, start_gateway
from resend_support import (MAX_DIGEST_COUNT, kill_gateway, run_qemu_commands,
                            start_records_cluster, write_without_reading_replies)


def run_case(stack, directory):
    cluster = start_records_cluster(stack, directory)
    start_gateway(stack, cluster, "records", directory / "standby.sock")
    assert run_qemu_commands(directory / "standby.sock", "write 1M 4k").returncode == 0
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, cluster, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    write_without_reading_replies(client, MAX_DIGEST_COUNT + 1)
    kill_gateway(gateway, socket_path)
    if not IS_CONTROL:
        time.sleep(3)  # The pool checkpoints those writes.
        cluster.wait_for_pools(takeover_possible=True)
        cluster.run("rolling-restart", "--ignore-host-paths")
    start_gateway(stack, cluster, "records", socket_path)
    try:
        connect_nbd(socket_path, "records").pwrite(b"N" * BLOCK_SIZE, 0)
    except nbd.Error as error:
        return True, f"the client's new write failed: {error}"
    return False, "the client's new write succeeded"


run_scenario(run_case)
