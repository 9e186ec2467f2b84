# Known issue: shows in every run.
"""The holder of a volume must be able to write after a move to another pair.

Under b565d36, an iSCSI host with two storage networks is replaced, which fences the original.
After the upgrade the volume moves to pair1-b, and the fence stores the replacement's addresses.
The replacement reaches pair1-b from another address, and gets Reservation Conflict.
--control keeps the address.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import shutil
import sys

from client_support import BINARY, IS_CONTROL, Cluster, run_scenario, wait_until
from harness.releases import THIRD_RELEASE, build_release
from writer_support import StockHost


def write_and_log_out(host, number, character, is_upgraded):
    paths = host.connect_two_networks(number, number)
    assert paths[0].write_sector(character) == "ok"
    if is_upgraded:
        host.wait_for_partner_path()
    for path in paths:
        path.disconnect()


def run_case(stack, directory):
    program_path = directory / "pairstore"
    shutil.copy(build_release(THIRD_RELEASE) / "pairstore", program_path)
    cluster = stack.enter_context(Cluster(directory / "cluster", binary=program_path))
    cluster.start("--pairs", "2", pool_size="128M", journal_size="16M",
                  settings={"journal.sync": "true"})
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records", controller="pair0-a")
    host = StockHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    for number in (10, 20):
        write_and_log_out(host, number, "1", is_upgraded=False)

    program_path.unlink()
    shutil.copy(BINARY, program_path)
    cluster.run_dev("kill", "manager")
    cluster.run_dev("start", "manager")
    cluster.create_volume("other", controller="pair0-a")
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("rolling-restart", "--ignore-host-paths")
    cluster.wait_for_pools(takeover_possible=True)
    write_and_log_out(host, 20, "N", is_upgraded=True)
    # The move is refused until the pool has seen that the host is disconnected.
    wait_until(lambda: cluster.run("volume", "move", "records", "--to", "pair1-b",
                                   expected_status=None).returncode == 0, "the volume moves", 90)
    host.locate_volume()
    result = host.connect_path(1, "127.0.2.20" if IS_CONTROL else "127.0.2.30").write_sector("S")
    return result != "ok", f"the holder's write got {result!r}"


run_scenario(run_case)
