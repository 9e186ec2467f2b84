"""Debian's kernel, open-iscsi and multipath-tools against a pair."""

import re
import time

import pytest

from harness.guest_kernel import LINUX_6_1, LINUX_6_12
from harness.host_paths import wait_for_path_states
from harness.iscsi_host import start_iscsi_host
from harness.journal_loss import roll_back_to_checkpoint
from harness.stock_host import HOST_NAME
from harness.waiting import wait_until

MAX_PAUSE_SECONDS = 15
MEBIBYTE = 1 << 20
LIVE, DOWN = "live", "down"


def check_load(host):
    """An error of one path is how dm-multipath learns to use the other."""
    assert host.verify_load() < MAX_PAUSE_SECONDS
    assert not re.search("error, dev dm-", host.guest.read_console())
    assert host.cluster.run_json("volume", "show", "data")["fences"] == []


@pytest.mark.parametrize("kernel_package", [LINUX_6_1, LINUX_6_12])
def test_io_continues_through_crash_frozen_node_and_giveback(unstarted_cluster, tmp_path,
                                                             kernel_package):
    with start_iscsi_host(unstarted_cluster, tmp_path, kernel_package) as host:
        cluster = host.cluster
        host.create_volume("data")
        host.log_in("data")
        host.start_load(host.wait_for_device("data"))
        for fault, repair, nodes in [("kill", "start", ["pair0-a"]),
                                     ("pause", "resume", ["pair0-a-watchdog", "pair0-a"])]:
            cluster.run_dev(fault, *nodes)
            host.wait_for_progress()
            cluster.wait_for_pools(current_owner="pair0-b")
            cluster.run_dev(repair, *nodes)
            host.wait_for_device("data")
            cluster.run("giveback", "pair0-a")
            host.wait_for_progress()
            cluster.wait_for_pools("pair0-a", current_owner="pair0-a", takeover_possible=True)
        check_load(host)


def test_giveback_waits_for_a_host_that_booted_during_the_repair(unstarted_cluster, tmp_path):
    settings = {"giveback.automatic": True, "giveback.stable_period": "1s"}
    with start_iscsi_host(unstarted_cluster, tmp_path, settings=settings) as host:
        cluster = host.cluster
        host.create_volume("data")
        cluster.run_dev("kill", "pair0-a")
        cluster.wait_for_pools(state="online", current_owner="pair0-b")
        host.log_in("data")
        host.start_load(host.wait_for_device("data", "ready"))
        cluster.run_dev("start", "pair0-a")
        cluster.wait_for_pools(takeover_possible=True)
        time.sleep(5)
        wait_for_path_states(cluster, guest=[DOWN, LIVE])
        [pool] = cluster.get_pools("pair0-a")
        assert pool["current_owner"] == "pair0-b" and f"'{HOST_NAME}'" in pool["handover_veto"]

        host.log_in("data")
        host.wait_for_device("data")
        cluster.wait_for_pools("pair0-a", current_owner="pair0-a", takeover_possible=True)
        cluster.wait_for_pools(state="online", takeover_possible=True)
        cluster.run("rolling-restart")
        check_load(host)
        assert "remaining active paths: 0" not in host.guest.read_console()
        host.wait_for_device("data")
        # udev opens the device for a moment after each change of its paths.
        host.guest.run("until multipath -F; do sleep 0.2; done; iscsiadm -m node --logoutall=all")
        wait_for_path_states(cluster)


def test_io_continues_through_resets_on_both_paths(unstarted_cluster, tmp_path):
    with start_iscsi_host(unstarted_cluster, tmp_path) as host:
        host.create_volume("data")
        host.log_in("data")
        host.start_load(host.wait_for_device("data"))
        for path in host.guest.run("ls /dev/sd?").split():
            for scope in ("--device", "--target"):
                host.guest.run(f"sg_reset --no-escalate {scope} {path}")
                host.wait_for_progress()
                host.wait_for_device("data")
        check_load(host)


def test_digests_discard_and_volume_changes(unstarted_cluster, tmp_path):
    with start_iscsi_host(unstarted_cluster, tmp_path) as host:
        cluster, guest = host.cluster, host.guest
        host.create_volume("first", controller="pair0-b")
        host.log_in("first", {"node.conn[0].iscsi.HeaderDigest": "CRC32C",
                              "node.conn[0].iscsi.DataDigest": "CRC32C",
                              "node.session.iscsi.FirstBurstLength": 65536})
        host.wait_for_device("first")
        assert guest.run("cat /sys/class/iscsi_connection/*/*_digest").split() == 4 * ["1"]
        host.create_volume("data", controller="pair0-b")
        device = host.wait_for_device("data")

        # The unit attention makes udev rescan the path, as the rule of docs/iscsi.md says.
        cluster.run("volume", "resize", "data", "--size", "8G")
        wait_until(lambda: guest.run(f"multipathd resize map $(basename {device}) >/dev/null; "
                                     f"blockdev --getsize64 {device}", None).strip()
                   == str(8 << 30), "it has grown")

        write_command = f"dd if=/tmp/data of={device} bs=1M seek=8184 oflag=direct"
        read_command = f"dd if={device} bs=1M skip=8184 iflag=direct"
        guest.run("head -c 8M /dev/urandom >/tmp/data; truncate -s 8M /tmp/zeros")

        def get_used_bytes():
            return cluster.run_json("volume", "show", "data")["used_bytes"]

        for options in ["", f"--zeroout --offset {8184 * MEBIBYTE}"]:
            guest.run(f"{write_command}; {read_command} | cmp - /tmp/data")
            wait_until(lambda: get_used_bytes() >= 8 * MEBIBYTE)
            guest.run(f"blkdiscard {options} {device}; {read_command} | cmp - /tmp/zeros")
            wait_until(lambda: get_used_bytes() < MEBIBYTE)

        guest.run("multipathd disablequeueing maps")
        cluster.run("volume", "unmap", "data", HOST_NAME)
        assert "failed" in guest.run(f"{write_command} || echo failed")


def test_authentication_data_loss_and_revocation(unstarted_cluster, tmp_path):
    with start_iscsi_host(unstarted_cluster, tmp_path) as host:
        cluster, guest = host.cluster, host.guest
        host.create_volume("data")
        for key in ["password", "password_in"]:
            host.log_in("data", {f"node.session.auth.{key}": "0123456789abcdef"})
            assert "No active sessions" in guest.run("iscsiadm -m session", None)
        host.log_in("data")
        write_command = f"dd if=/dev/zero of={host.wait_for_device('data')} count=8 oflag=direct"
        guest.run(write_command)

        roll_back_to_checkpoint(cluster)
        assert "failed" in guest.run(f"{write_command} || echo failed")
        cluster.run("volume", "map", "data", HOST_NAME)
        guest.run(write_command)

        guest.run("multipathd disablequeueing maps")
        deletion = cluster.run("host", "delete", HOST_NAME, "--timeout", "5s", expected_status=1)
        assert "pair0-b-pool0 did not answer" in deletion.stderr  # It is still offline.
        assert "failed" in guest.run(f"{write_command} || echo failed")
