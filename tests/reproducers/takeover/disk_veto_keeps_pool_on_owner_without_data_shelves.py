# Known issue: shows in every run.
"""An owner that cannot read its stripes hands the pool to a partner that can.

Trigger: the pair has five shelves. The partner has lost its path to one shelf, which a pool
tolerates. The owner then loses its paths to two other shelves, and keeps its voting majority.
Effect: the owner keeps the pool, and reads wait without a limit, although the partner can serve it.
`takeover` is refused too.
Cause: HandoverPolicy::find_handover_reason() (src/ha/handover_policy.cc) requires check_partner(),
whose disk veto refuses a partner that lacks any disk that the owner reaches. The veto also applies
if the owner reaches fewer shelves than the partner, and too few to serve.
--control leaves the partner's paths intact. --both cuts both controllers from the two shelves for
10 s instead, and expects the read to complete afterwards.
"""
import os
import sys
import time
import tomllib

from harness.attachment import Attachment, read_range, write_bytes
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.redundancy import wait_for_repair
from harness.reproducer import (IS_CONTROL, PAUSE_LIMIT_SECONDS, SetupError, run_script,
                                start_cluster)
from harness.units import MIB

OWNER, PARTNER = "pair0-a", "pair0-b"
GROUP_IDS = {OWNER: 4242, PARTNER: 4243}
CONTENTS = os.urandom(16 * MIB)
READ_SIZE = 4 * MIB


def restart_in_group(cluster, name):
    """Give the controller's sockets a group that the packet filter can select."""
    cluster.run("takeover", name)
    cluster.stop_node(name)
    cluster.with_prefix(make_group_prefix(GROUP_IDS[name])).run_dev("start", name)
    wait_for_repair(cluster)
    cluster.run("giveback", name)
    wait_for_repair(cluster)


def make_drop_rules(cluster, name, shelf_indexes):
    shelves = tomllib.loads(cluster.config_path.read_text())["pairs"][0]["shelves"]
    ports = [int(shelves[index]["address"].split(":")[1]) for index in shelf_indexes]
    return [f"meta skgid {GROUP_IDS[name]} tcp dport {port}-{port + 1} drop" for port in ports]


def run_case():
    with start_cluster("--shelves", 5) as cluster:
        cluster.compression = None
        for name in GROUP_IDS:
            restart_in_group(cluster, name)
        handle = Attachment(cluster, cluster.create_volume("data")).handle
        write_bytes(handle, CONTENTS)
        cluster.wait_for_checkpoint()
        wait_for_repair(cluster)
        if cluster.get_pool()["current_owner"] != OWNER:
            raise SetupError(f"{OWNER} does not own the pool")

        owner_rules = make_drop_rules(cluster, OWNER, (3, 4))
        if "--both" in sys.argv:
            set_packet_filter(*owner_rules, *make_drop_rules(cluster, PARTNER, (3, 4)))
            time.sleep(10)
            print(cluster.run("status", expected_status=None).stdout)
            set_packet_filter()
        else:
            partner_rules = [] if IS_CONTROL else make_drop_rules(cluster, PARTNER, (2,))
            set_packet_filter(*partner_rules)
            time.sleep(5)
            set_packet_filter(*partner_rules, *owner_rules)
        start_time = time.monotonic()
        data = read_range(handle, READ_SIZE, 0, 2 * PAUSE_LIMIT_SECONDS)
        duration = time.monotonic() - start_time
        owner = cluster.get_pool()["current_owner"]
        if data is None:
            print(cluster.run("status", expected_status=None).stdout)
            result = cluster.run("takeover", OWNER, expected_status=None)
            print(f"takeover exits with {result.returncode}: {result.stderr}")
            cluster.run_dev("kill", OWNER)
            is_served = read_range(handle, READ_SIZE, 0, 10) == CONTENTS[:READ_SIZE]
            print(f"after a kill of {OWNER}, the read succeeds: {is_served}")
        set_packet_filter()
        if data is None:
            return True, f"a read had no reply for {duration:.0f} s, and {owner} kept the pool"
        return (data != CONTENTS[:READ_SIZE],
                f"the read took {duration:.1f} s, and {owner} owns the pool")


if __name__ == "__main__":
    run_script(run_case)
