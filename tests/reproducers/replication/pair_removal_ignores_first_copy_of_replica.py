# Extended: it races with a copy. tests/end_to_end/test_replication.py covers the bug.
"""MOV9: `pair drain` stops placement, and `pair remove` "refuses unless the pair is empty".

Trigger: a cluster receives the first copy of a replica, which takes hours for a large volume. The
operator drains and removes the pair that receives it, and has not stopped its nodes yet.

Effect: both commands succeed, and name no replica. The copy ends in the removed pair, and the
source reports a recovery point. The destination lists neither the replication nor its volume,
so `replication promote` fails, and the replica is gone once the pair's nodes are retired.

Cause: check_pair_is_empty() at src/manager/routes/pair_routes.cc looks at named volumes and at
moves, but not at the hidden volumes of a replica's first copy. A pool accepts replicas whatever
its pair's state.

--control waits for the end of the first copy before the drain.
"""

import os

from harness.cluster import get_output
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.sites import get_replication
from harness.waiting import poll_until, wait_until

NAME = "records"


def run_case(stack, directory):
    for name in ("east", "west"):
        (directory / name).mkdir()
    source = enter_cluster(stack, directory / "east", pool_size="64M")
    destination = enter_cluster(stack, directory / "west", "--base-port", 9600, pair_count=2,
                                pool_size="64M")
    with Gateway(source, [source.create_volume(NAME, "8M")]) as gateway:
        gateway.connect(NAME).pwrite(os.urandom(8 << 20), 0)
    path = directory / "west.json"
    destination.run("remote", "export", "east", "--output", path, "--pair", "pair1")
    source.run("remote", "add", "west", "--file", path)
    source.run("replication", "create", NAME, "--volume", NAME, "--to", "west", "--every", "2s",
               "--max-bandwidth", "512K", "--no-wait")
    wait_until(lambda: get_replication(source, NAME)["state"] == "first_copy", "the copy starts")
    if IS_CONTROL:
        wait_until(lambda: get_replication(destination, NAME).get("recovery_point"), "it ends")

    for command in ("drain", "remove"):
        result = destination.run("pair", command, "pair1", expected_status=None)
        print(f"pair {command}: status {result.returncode} {get_output(result)}")
        if result.returncode != 0:
            return False, f"pair {command} is refused"
    if not poll_until(lambda: get_replication(source, NAME).get("recovery_point"), 30):
        return False, "the source reports no recovery point"
    replication = get_replication(source, NAME)
    print(f"at the source: {replication['state']}, {replication['recovery_point']}")
    result = destination.run("replication", "promote", NAME, expected_status=None)
    return result.returncode == 1, f"replication promote: {get_output(result)}"


run_scenario(run_case)
