"""`pairstore connect` with open-iscsi and dm-multipath in a guest."""

import json

from faults.isolated_pair import OWNER, PARTNER
from faults.portal_host import start_iscsi_portal_host
from faults.portal_pair import start_portal_pair
from harness.guest_kernel import LINUX_6_1
from harness.waiting import wait_until


def test_service_restores_sessions_and_follows_a_silent_controller(unstarted_cluster, tmp_path):
    with (
        start_portal_pair(unstarted_cluster) as pair,
        start_iscsi_portal_host(pair, tmp_path, LINUX_6_1) as host,
    ):
        guest = host.guest
        host.create_volume("data")
        # multipathd starts in the background, and must have read the file before it is moved.
        guest.run("until multipathd show config | grep -q PAIRSTOR; do sleep 0.2; done")
        guest.run("mv /etc/multipath/conf.d/pairstore.conf /run")
        assert "pairstore.conf is missing" in host.run_connect("--once", expected_status=1)
        guest.run("mv /run/pairstore.conf /etc/multipath/conf.d")

        # The host boots while a controller is down.
        pair.kill_nodes(OWNER)
        pair.wait_for_owner(PARTNER)
        assert f"no path to {OWNER}" in host.run_connect("--once", expected_status=1)
        assert len(guest.run("iscsiadm --mode session").splitlines()) == 1
        host.start_connect_service()
        pair.repair_owner_machine()
        host.wait_for_device("data")
        [volume] = json.loads(host.run_connect("--once --json"))["volumes"]
        assert (volume["volume"], volume["path_count"]) == ("data", 2)
        assert guest.run("stat -c %a /etc/iscsi/nodes/*/*/default").split() == ["600"] * 2
        assert guest.run("cat /sys/class/iscsi_session/*/username_in").split() == ["pairstore"] * 2
        guest.run(f"udevadm settle; test -b {volume['device']}")
        host.start_load(volume["device"])
        wait_until(lambda: guest.run("cat /sys/class/iscsi_session/*/recovery_tmo") == "0\n0\n",
                   "the sessions have no recovery timeout")

        pair.silence_owner_machine()
        wait_until(lambda: "aborted 1 " in host.read_connect_log(), "the connection is aborted")
        host.wait_for_progress()
        assert "ping timeout" not in guest.run("dmesg")
        pair.repair_owner_machine()
        host.wait_for_device("data")
        host.verify_load()
        assert "error, dev dm-" not in guest.read_console()
