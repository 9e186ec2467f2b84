"""The holder of a claim sees an upgrade and a takeover as pauses, never as errors.

Under b565d36, an iSCSI host with two storage networks gets new addresses, which fences its former
boot. After the upgrade, that fence covers every address on the other controller, so the next
takeover fails the host's writes with RESERVATION CONFLICT.
--control leaves the upgrade out.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import shutil
import sys

from client_support import BINARY, IS_CONTROL, Cluster, run_scenario
from harness.releases import THIRD_RELEASE, build_release
from writer_support import StockHost


def run_case(stack, directory):
    program_path = directory / "pairstore"
    shutil.copy(build_release(THIRD_RELEASE) / "pairstore", program_path)
    cluster = stack.enter_context(Cluster(directory / "cluster", binary=program_path))
    cluster.start(settings={"journal.sync": "true", "giveback.automatic": "false"})
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records", controller="pair0-a")
    host = StockHost(cluster, "nvme" if "--nvme" in sys.argv else "iscsi", "db1", "records")
    for number in (10, 20):
        paths = host.connect_two_networks(number, number)
        assert paths[0].write_sector("1") == "ok"
        for path in paths:
            path.disconnect()

    if not IS_CONTROL:
        program_path.unlink()
        shutil.copy(BINARY, program_path)
        cluster.run_dev("kill", "manager")
        cluster.run_dev("start", "manager")
        cluster.create_volume("other", controller="pair0-a")
        cluster.wait_for_pools(takeover_possible=True)
        cluster.run("rolling-restart", "--ignore-host-paths")
    cluster.wait_for_pools(takeover_possible=True)
    paths = host.connect_two_networks(20, 20)
    assert paths[0].write_sector("2") == "ok"
    host.wait_for_partner_path()
    cluster.run("takeover", "pair0-a")
    result = paths[1].write_sector("3")
    return result != "ok", f"the holder's write after the takeover got {result!r}"


run_scenario(run_case)
