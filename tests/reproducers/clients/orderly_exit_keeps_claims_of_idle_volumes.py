# Extended: it depends on timing. ConnectionOrderTest covers the bug.
"""An orderly exit releases the claim.

Trigger: a gateway with 9 volumes gets SIGTERM while one client is paused, with the reply to one
read of 1 MiB unread. No write is unanswered, and every pool is healthy.
Effect: the gateway exits with status 0, but keeps the claim of that volume and of every other
volume of the same thread, even one that no client has used. Their next host needs --force.
--control reads the reply.
"""

import time

import nbd

from harness.client_processes import connect_nbd, start_gateway, stop_gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    names = [cluster.create_volume(f"volume{index}", "4M") for index in range(9)]
    gateway = start_gateway(stack, register_host(cluster, "db1", *names), names[0],
                            directory / "nbd.sock", *names[1:])
    client = connect_nbd(directory / "nbd.sock", names[0])
    if IS_CONTROL:
        client.pread(1 << 20, 0)
    else:
        buffer = nbd.Buffer(1 << 20)
        client.aio_pread(buffer, 0)
    time.sleep(1)
    stop_gateway(gateway)
    claimed_names = [volume["name"] for volume in cluster.run_json("volume", "list")["volumes"]
                     if volume["writers"]]
    return (bool(claimed_names),
            f"after the exit with status {gateway.returncode}, db1 holds {claimed_names}")


run_scenario(run_case)
