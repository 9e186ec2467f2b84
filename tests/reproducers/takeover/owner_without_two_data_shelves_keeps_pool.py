# Extended: it depends on real time, and tests/unit/simulator covers the bug.
"""An owner that loses two shelves hands its pools to a partner that reaches them.

The pair has five shelves. The owner loses its network path to the two data shelves, and the partner
still reaches all five. The owner can neither read nor write its stripes, but keeps the pool, which
`status` shows as online with a possible takeover. Hosts wait until an operator runs `takeover`.

Cause: HandoverPolicy::should_abandon_pool() (src/ha/handover_policy.cc) looks only at the
voting majority of the three quorum shelves, and no other rule considers the data columns.

--one-quorum-shelf cuts the paths to one quorum shelf and one data shelf, with the same effect.
--control cuts those to two quorum shelves, and the partner serves the hosts after about 3 s.
"""
import os
import sys
import time
import tomllib

from harness.attachment import Attachment, read_range, write_bytes
from harness.cluster import POOL
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.redundancy import wait_for_repair
from harness.reproducer import (IS_CONTROL, PAUSE_LIMIT_SECONDS, SetupError, run_script,
                                start_cluster)
from harness.units import MIB

OWNER = "pair0-a"
OWNER_GROUP_ID = 4242
CONTENTS = os.urandom(16 * MIB)
READ_TIMEOUT_SECONDS = 3 * PAUSE_LIMIT_SECONDS
SHELF_INDEXES = (0, 1) if IS_CONTROL else (0, 4) if "--one-quorum-shelf" in sys.argv else (3, 4)


def restart_owner_in_group(cluster):
    """Give the owner's sockets a group that the packet filter can select."""
    cluster.run("takeover", OWNER)
    cluster.stop_node(OWNER)
    cluster.with_prefix(make_group_prefix(OWNER_GROUP_ID)).run_dev("start", OWNER)
    wait_for_repair(cluster)
    cluster.run("giveback", OWNER)
    wait_for_repair(cluster)


def main():
    with start_cluster("--shelves", 5) as cluster:
        cluster.compression = None
        restart_owner_in_group(cluster)
        handle = Attachment(cluster, cluster.create_volume("data")).handle
        write_bytes(handle, CONTENTS)
        cluster.wait_for_checkpoint()
        wait_for_repair(cluster)
        if cluster.get_pool()["current_owner"] != OWNER:
            raise SetupError(f"{OWNER} does not own {POOL}")

        shelves = tomllib.loads(cluster.config_path.read_text())["pairs"][0]["shelves"]
        first_ports = [int(shelves[index]["address"].split(":")[1]) for index in SHELF_INDEXES]
        set_packet_filter(*(f"meta skgid {OWNER_GROUP_ID} tcp dport {port}-{port + 1} drop"
                            for port in first_ports))
        start_time = time.monotonic()
        data = read_range(handle, 4 * MIB, 0, READ_TIMEOUT_SECONDS)
        duration = time.monotonic() - start_time
        print(cluster.run("status").stdout)
        owner = cluster.get_pool()["current_owner"]
        if data is None:
            cluster.run("takeover", OWNER)
            is_served = read_range(handle, 4 * MIB, 0, PAUSE_LIMIT_SECONDS) == CONTENTS[:4 * MIB]
            print(f"after `takeover {OWNER}`, the partner serves the data: {is_served}")
        set_packet_filter()
        if data is None:
            return True, f"a read had no reply for {duration:.0f} s, and {owner} kept the pool"
        return (data != CONTENTS[:4 * MIB] or duration > PAUSE_LIMIT_SECONDS,
                f"the read took {duration:.1f} s, and {owner} owns the pool")


run_script(main)
