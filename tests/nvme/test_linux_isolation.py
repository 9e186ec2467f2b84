"""Linux's driver waits without errors while an isolated owner has no partner."""

import time

from faults.isolated_pair import MACHINES, OWNER, PARTNER
from faults.portal_host import start_portal_host
from faults.portal_pair import start_portal_pair
from harness.guest_kernel import LINUX_6_12
from harness.network import Subnet
from harness.waiting import wait_until

CONTROLLER_LOSS_SECONDS = 5


def test_driver_outlasts_its_loss_timeout_on_an_isolated_owner(unstarted_cluster, tmp_path):
    with (
        start_portal_pair(unstarted_cluster) as pair,
        start_portal_host(pair, tmp_path, LINUX_6_12) as host,
    ):
        host.register("--allow-nqn-alone")
        host.create_volume("data")
        host.connect_all(f"--reconnect-delay=1 --ctrl-loss-tmo={CONTROLLER_LOSS_SECONDS}")
        host.start_load(host.wait_for_device("data"))
        pair.kill_nodes(PARTNER)
        host.wait_for_progress()
        for subnet in Subnet:  # The portals have a third subnet.
            pair.network.partition([OWNER], [name for name in MACHINES if name != OWNER], subnet)
        wait_until(lambda: "Successfully reconnected" in host.guest.run("dmesg"),
                   "the host has reconnected to the isolated owner", 120)
        time.sleep(2 * CONTROLLER_LOSS_SECONDS)
        assert "optimized" not in host.guest.run("cat /sys/block/nvme*c*n*/ana_state")
        pair.network.heal()
        host.verify_load()
        assert "I/O error" not in host.guest.read_console()
