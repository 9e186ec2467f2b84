"""Debian's kernel and nvme-cli against a pair."""

import pytest

from harness.guest_kernel import LINUX_6_1, LINUX_6_12
from harness.nvme_host import HOST_NAME, start_nvme_host
from harness.waiting import wait_until

MAX_PAUSE_SECONDS = 15
MEBIBYTE = 1 << 20


@pytest.fixture
def host(unstarted_cluster, tmp_path):
    """Linux 6.1 as Debian builds it cannot authenticate."""
    with start_nvme_host(unstarted_cluster, tmp_path, LINUX_6_1) as host:
        host.register("--allow-nqn-alone")
        yield host


def test_io_continues_through_crash_frozen_node_and_giveback(host):
    cluster = host.cluster
    host.guest.run("rm /etc/nvme/hostid")  # Each connection then has another Host Identifier.
    host.create_volume("data")
    host.connect_all()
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
    assert host.verify_load() < MAX_PAUSE_SECONDS
    assert "I/O error" not in host.guest.read_console()
    assert cluster.run_json("volume", "show", "data")["fences"] == []


def test_digests_discard_and_volume_changes(host):
    cluster, guest = host.cluster, host.guest
    host.connect_all("--hdr-digest --data-digest")
    host.create_volume("data", controller="pair0-b")
    device = host.wait_for_device("data")

    cluster.run("volume", "resize", "data", "--size", "8G")
    wait_until(lambda: int(guest.run(f"blockdev --getsize64 {device}")) == 8 << 30, "it has grown")

    # Writes of 1 MiB are too large for a command capsule.
    write_command = f"dd if=/tmp/data of={device} bs=1M seek=8184 oflag=direct"
    read_command = f"dd if={device} bs=1M skip=8184 iflag=direct"
    guest.run("head -c 8M /dev/urandom >/tmp/data; truncate -s 8M /tmp/zeros")
    for options in ["", f"--zeroout --offset {8184 * MEBIBYTE}"]:
        guest.run(f"{write_command}; {read_command} | cmp - /tmp/data")
        wait_until(lambda: cluster.run_json("volume", "show", "data")["used_bytes"] >= 8 * MEBIBYTE)
        guest.run(f"blkdiscard {options} {device}; {read_command} | cmp - /tmp/zeros")
        wait_until(lambda: cluster.run_json("volume", "show", "data")["used_bytes"] < MEBIBYTE)
    guest.run(f"nvme flush {device}; nvme smart-log {device}; nvme list | grep pairstore")

    cluster.run("volume", "delete", "data", "--force")
    wait_until(lambda: not host.list_devices(), "the device is removed")


def test_authentication_through_takeover_and_revocation(unstarted_cluster, tmp_path):
    with start_nvme_host(unstarted_cluster, tmp_path, LINUX_6_12) as host:
        cluster, guest = host.cluster, host.guest
        secret, controller_secret = host.register()
        host.create_volume("data")
        cluster.create_volume("unmapped")
        for options, message in [
            ("", "no key"),
            (f"--dhchap-secret {controller_secret}", "authentication failed"),
        ]:
            host.connect_all(options)
            assert message in guest.run("dmesg --read-clear")
            assert guest.run("ls /sys/class/nvme") == ""

        host.connect_all(f"--dhchap-secret {secret}")
        host.wait_for_device("data")
        assert len(host.list_devices()) == 1
        assert "Property Set error" not in guest.run("nvme disconnect-all; dmesg")

        def connect_bidirectionally(expected_secret):
            subsystem = cluster.run_json("nvme", "list")["subsystems"][0]
            for address in subsystem["addresses"]:
                guest.run(f"nvme connect -t tcp -a {address.replace(':', ' -s ')} "
                          f"-n {subsystem['nqn']} -S {secret} -C {expected_secret}", None)
            return guest.run("dmesg --read-clear")

        assert "controller authentication failed" in connect_bidirectionally(secret)
        messages = connect_bidirectionally(controller_secret)
        assert "dhgroup ffdhe2048" in messages and "controller authenticated" in messages

        host.start_load(host.wait_for_device("data"))
        guest.run(f"echo {secret} | tee /sys/class/nvme/*/dhchap_secret")  # Authenticates again.
        host.wait_for_progress()
        cluster.run_dev("kill", "pair0-a")
        assert host.verify_load() < MAX_PAUSE_SECONDS

        cluster.run("host", "delete", HOST_NAME)
        cluster.run_dev("start", "pair0-a")
        wait_until(lambda: not host.list_devices(), "the device is removed")


def test_device_becomes_writable_with_its_mapping(host):
    cluster, guest = host.cluster, host.guest
    host.connect_all()
    for index in range(8):
        name = cluster.create_volume(f"data{index}")
        cluster.run("volume", "map", name, HOST_NAME, "--read-only")
        device = host.wait_for_device(name)
        assert guest.run(f"blockdev --getro {device}").strip() == "1"
        cluster.run("volume", "map", name, HOST_NAME)
        wait_until(lambda: guest.run(f"blockdev --getro {device}").strip() == "0", "it is writable")
        guest.run(f"dd if=/dev/zero of={device} count=8 oflag=direct status=none")
