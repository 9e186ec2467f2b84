"""Linux's TLS, with tlshd and nvme-cli of Debian 13."""

import pytest

from faults.isolated_pair import OWNER, PARTNER
from faults.portal_host import start_portal_host
from faults.portal_pair import start_portal_pair
from harness.cluster import BUILD_DIRECTORY
from harness.guest_kernel import LINUX_6_12
from harness.guest_packages import make_debian_13_command, unpack_debian_13_packages
from harness.nvme_host import HOST_NAME, HOST_NQN
from harness.waiting import wait_until

NETLINK_GENERIC = "16"


@pytest.fixture
def pair(unstarted_cluster):
    with start_portal_pair(unstarted_cluster) as pair:
        yield pair


@pytest.fixture
def package_directory():
    return unpack_debian_13_packages("tls", ["ktls-utils", "nvme-cli"])


@pytest.fixture
def host(pair, package_directory, tmp_path):
    with start_portal_host(pair, tmp_path, LINUX_6_12, [package_directory]) as host:
        yield host


def start_tlshd(guest, package_directory):
    def has_subscriber():
        rows = [line.split() for line in guest.run("cat /proc/net/netlink").splitlines()]
        return any(row[1] == NETLINK_GENERIC and int(row[3], 16) for row in rows)

    # Under emulation, the first handshake would spend its 10 s on modules and on entropy.
    guest.run("""modprobe --all tls gcm ctr aesni_intel ghash_clmulni_intel
                 head -c 1 /dev/random >/dev/null""")
    guest.run(f"{make_debian_13_command(package_directory, 'sbin/tlshd')} --stderr "
              f"--config {package_directory}/etc/tlshd.conf >/dev/console 2>&1 &")
    wait_until(has_subscriber, "tlshd has joined its netlink group")


def count_tls_paths(guest):
    return len(guest.run("cat /sys/class/nvme/*/tls_key", None).split())


def test_service_uses_tls_through_a_rotation_and_a_crash(pair, host, package_directory):
    cluster, guest = host.cluster, host.guest

    def list_key_digests():
        return guest.run("grep NVMe1R01 /proc/keys | grep -o '[^ ]*=:'").split()

    host.register("--require-tls")
    host.create_volume("data")
    assert "tlshd does not run" in host.run_connect("--once", expected_status=1)
    cluster.run("host", "set-nqn", HOST_NAME, "--nqn", HOST_NQN)
    start_tlshd(guest, package_directory)
    guest.run("mount --bind /dev/null /proc/keys")
    assert "without TLS (/proc/keys lacks" in host.run_connect("--once")
    guest.run("umount /proc/keys; nvme disconnect-all")
    host.start_connect_service()
    host.start_load(host.wait_for_device("data"))
    assert count_tls_paths(guest) == 2

    [old_digest] = list_key_digests()
    cluster.run("host", "rotate", HOST_NAME, "--overlap", "manual", "--output", host.host_file)
    host.copy_host_file()
    wait_until(lambda: old_digest not in list_key_digests(), "the service replaces the key")
    cluster.run("host", "finish-rotation", HOST_NAME)
    wait_until(lambda: guest.run("dmesg").count("Successfully reconnected") >= 2,
               "both paths use the new key")
    host.wait_for_progress()

    pair.kill_nodes(OWNER)
    pair.wait_for_owner(PARTNER)
    host.wait_for_progress()
    pair.repair_owner_machine()
    host.wait_for_device("data")
    host.verify_load()
    assert count_tls_paths(guest) == 2
    assert "I/O error" not in guest.read_console()


def test_nvme_cli_connects_with_the_exported_key(host, package_directory):
    guest = host.guest
    host.register("--require-tls")
    host.create_volume("data")
    start_tlshd(guest, package_directory)
    guest.run(f"{BUILD_DIRECTORY}/pairstore nvme tls-key --config /run/host.toml --output /run/key")
    nvme = make_debian_13_command(package_directory, "sbin/nvme")
    subsystem = host.cluster.run_json("nvme", "list")["subsystems"][0]
    guest.run(f"{nvme} check-tls-key --insert --identity 1 --subsysnqn {subsystem['nqn']} "
              "--keydata $(cat /run/key)")
    for address in subsystem["addresses"]:
        ip_address, port = address.split(":")
        guest.run(f"{nvme} connect --tls -t tcp -a {ip_address} -s {port} -n {subsystem['nqn']}")
    host.start_load(host.wait_for_device("data"))
    host.verify_load()
    assert count_tls_paths(guest) == 2
