"""A crash does not release a claim.

A gateway is killed under its NBD client. Its restart fails, because a second volume of its command
is not mapped. That failure counts as the writer's orderly exit, so 10 s later another host takes
the volume without --force.
--control leaves the failed restart out.
"""

import time

from harness.client_processes import connect_nbd, make_block, start_gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import LibraryProcess

REPLACEMENT_TIMEOUT_SECONDS = 10


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    db1 = register_host(cluster, "db1", "records")
    db2 = register_host(cluster, "db2", "records")
    socket_path = directory / "nbd.sock"
    gateway = start_gateway(stack, db1, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    client.pwrite(make_block("1"), 0)
    gateway.kill()
    gateway.wait()
    if not IS_CONTROL:
        db1.run("attach", "records", "unmapped", "--socket", socket_path, expected_status=1)
    process = LibraryProcess(stack, directory, db2)
    deadline = time.monotonic() + 1.5 * REPLACEMENT_TIMEOUT_SECONDS
    while (reply := process.execute_command("open", "records")) != "ok":
        if time.monotonic() > deadline:
            break
        time.sleep(0.5)
    return reply == "ok", f"db2's open_volume() got {reply!r}"


run_scenario(run_case)
