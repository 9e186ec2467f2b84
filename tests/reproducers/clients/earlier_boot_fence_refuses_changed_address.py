# Known issue: shows in every run.
"""A host that logs out of both controllers can change one address and keep writing.

Under b565d36, an iSCSI host with two storage networks is renumbered, which fences its first
address on pair0-a. After the upgrade it writes and logs out, and pair0-b takes the pool. The host
changes its address on the second network and logs in. Its writes get Reservation Conflict, because
the old fence refuses every address on pair0-b except the recorded one.
--control leaves the renumbering under b565d36 out.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import shutil
import sys

from client_support import BINARY, IS_CONTROL, Cluster, run_scenario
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
    cluster.start(settings={"journal.sync": "true", "giveback.automatic": "false"})
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records", controller="pair0-a")
    host = StockHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    for number in (20,) if IS_CONTROL else (10, 20):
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
    cluster.run("takeover", "pair0-a", "--ignore-host-paths")
    result = host.connect_two_networks(20, 30)[1].write_sector("M")
    return result != "ok", f"the holder's write from its changed address got {result!r}"


run_scenario(run_case)
