"""dm-multipath waits without errors while an isolated owner has no partner."""

from faults.isolated_pair import MACHINES, OWNER, PARTNER
from faults.portal_host import start_iscsi_portal_host
from faults.portal_pair import start_portal_pair
from harness.guest_kernel import LINUX_6_12
from harness.network import Subnet
from harness.waiting import wait_until


def test_initiator_resumes_on_an_owner_that_was_isolated(unstarted_cluster, tmp_path):
    with (
        start_portal_pair(unstarted_cluster) as pair,
        start_iscsi_portal_host(pair, tmp_path, LINUX_6_12) as host,
    ):
        host.create_volume("data")
        host.log_in("data")
        host.start_load(host.wait_for_device("data"))
        pair.kill_nodes(PARTNER)
        host.wait_for_progress()
        for subnet in Subnet:  # The portals have a third subnet.
            pair.network.partition([OWNER], [name for name in MACHINES if name != OWNER], subnet)
        wait_until(lambda: host.guest.run("multipathd show paths raw format %T").split()
                   == ["faulty", "faulty"], "the host has left both paths", 120)
        pair.network.heal()
        host.verify_load()
        assert "error, dev dm-" not in host.guest.read_console()
