"""READ CAPACITY never returns a size from before a resize that has completed.

The standby is cut off from every node, but its iSCSI host still reaches it. The volume grows from
8 MiB to 16 MiB. READ CAPACITY on the standby's path then succeeds with 8 MiB.
--control does not cut the standby off.
"""

import struct
import time

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.iscsi_initiator import GOOD
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import MIB
from harness.volume_writers import ISOLATED_GROUP_ID, ScriptedHost
from harness.waiting import wait_until

READ_CAPACITY_10 = bytes([0x25]) + bytes(9)
PROPAGATION_SECONDS = 6


def read_capacity(path):
    """Return the size in bytes, or None if the command fails."""
    try:
        response = path.session.execute(path.lun, READ_CAPACITY_10, read_size=8)
    except (ConnectionError, TimeoutError):
        return None
    if response.status != GOOD:
        return None
    last_sector, sector_size = struct.unpack(">II", response.data)
    return (last_sector + 1) * sector_size


def run_case(stack, directory):
    settings = {"giveback.automatic": "false", **STALL_TOLERANT_SETTINGS}
    cluster = enter_cluster(stack, directory, settings=settings)
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run_dev("kill", "pair0-b")
    cluster.wait_for_pools(state="online", current_owner="pair0-a")
    cluster.with_prefix(make_group_prefix(ISOLATED_GROUP_ID)).run_dev("start", "pair0-b")
    cluster.wait_for_pools(takeover_possible=True)
    path = ScriptedHost(cluster, "iscsi", "db1",
                        cluster.create_volume("data", "8M")).connect_path(1)
    wait_until(lambda: read_capacity(path) == 8 * MIB, "the standby reports 8 MiB")
    if not IS_CONTROL:
        portal_port = path.session.socket.getpeername()[1]
        set_packet_filter(f"tcp sport {portal_port} accept", f"meta skgid {ISOLATED_GROUP_ID} drop")
    cluster.run("volume", "resize", "data", "--size", "16M", "--timeout", "60s")
    time.sleep(PROPAGATION_SECONDS)
    size = read_capacity(path)
    return size == 8 * MIB, (
        f"{PROPAGATION_SECONDS} s after a resize to {16 * MIB} bytes, the standby reports {size}")


run_scenario(run_case)
