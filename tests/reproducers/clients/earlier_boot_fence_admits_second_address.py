"""A fenced boot can never write again, through either controller.

Under b565d36, an iSCSI host with two storage networks is replaced by one with other addresses,
which fences the original's first address. After the upgrade the replacement writes N and logs out.
After a takeover the original writes O from its second address, which the fence does not name.
--control replaces the host after the upgrade.
--early-return has the replacement write N before the upgrade, and never log in again.
--partner-login connects the original to the partner while the replacement writes on the owner.
--nvme uses NVMe/TCP, with one Host Identifier.
"""

import shutil
import sys

from client_support import BINARY, IS_CONTROL, Cluster, run_scenario
from harness.releases import THIRD_RELEASE, build_release
from writer_support import StockHost, read_first_byte

IS_EARLY = "--early-return" in sys.argv and not IS_CONTROL


def write_and_log_out(host, number, character, is_upgraded, partner_number=None):
    paths = host.connect_two_networks(number, partner_number or number)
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
    for number in (10,) if IS_CONTROL else (10, 20):
        character = "N" if IS_EARLY and number == 20 else "1"
        write_and_log_out(host, number, character, is_upgraded=False)

    program_path.unlink()
    shutil.copy(BINARY, program_path)
    cluster.run_dev("kill", "manager")
    cluster.run_dev("start", "manager")
    cluster.create_volume("other", controller="pair0-a")
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("rolling-restart", "--ignore-host-paths")
    cluster.wait_for_pools(takeover_possible=True)
    if "--partner-login" in sys.argv and not IS_CONTROL:
        write_and_log_out(host, 20, "N", is_upgraded=True, partner_number=10)
    elif not IS_EARLY:
        write_and_log_out(host, 20, "N", is_upgraded=True)
    cluster.run("takeover", "pair0-a", "--ignore-host-paths")
    result = host.connect_two_networks(10, 10)[1].write_sector("O")
    value = read_first_byte(stack, directory, cluster, "records")
    return value != "N", f"the fenced machine's write got {result!r}; the sector holds {value!r}"


run_scenario(run_case)
