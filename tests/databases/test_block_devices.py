"""Linux's NBD driver, and QEMU's NBD client as the disk of a guest."""

import contextlib
import signal
import time

import pytest

from databases.guest_host import GuestProcess, GuestWriter, make_attach_command, start_guest
from databases.storage_faults import crash_owner, inject_all_faults
from harness.cluster import CONTROLLERS
from harness.gateway import Gateway
from harness.guest_kernel import LINUX_6_1, LINUX_6_12
from harness.hosts import register_host

# Twice the block layer's default request timeout.
OUTAGE_SECONDS = 60
KILLED_STATUS = 128 + signal.SIGKILL

on_both_kernels = pytest.mark.parametrize(
    "kernel_package", [LINUX_6_1, pytest.param(LINUX_6_12, marks=pytest.mark.extended)])


@pytest.fixture
def cluster(namespace, unstarted_cluster):
    return unstarted_cluster.with_prefix(namespace.command_prefix).start()


@pytest.fixture
def guest(cluster, tmp_path, kernel_package):
    cluster.create_volume("records")
    with start_guest(cluster, tmp_path / "guest", kernel_package) as result:
        yield result


def attach_device(cluster, guest, volume="records", device="nbd0"):
    gateway = GuestProcess(guest, device, make_attach_command(
        cluster, f"{volume} --device /dev/{device}"))
    gateway.wait_for_output(f"serving {volume} on /dev/{device}")
    return gateway


def stop_gateway(gateway):
    gateway.send_signal("TERM")
    return gateway.wait_for_exit()


def kill_gateway(gateway):
    gateway.send_signal("KILL")
    gateway.wait_for_exit(KILLED_STATUS)


def wait_for_pending_request(writer, device):
    # This lists the requests that the driver has started. /sys/block/*/inflight omits flushes.
    writer.wait_until(f"[ -d /tmp/debugfs/block/{device} ] || "
                      "{ mkdir -p /tmp/debugfs && mount -t debugfs none /tmp/debugfs; }")
    writer.wait_until(f"grep -q . /tmp/debugfs/block/{device}/hctx*/busy")


@contextlib.contextmanager
def write_to_ext4(guest, device):
    guest.run(f"mkfs.ext4 -q -b 4096 {device}; mount -t ext4 {device} /mnt")
    writer = GuestWriter(guest, "/mnt/blocks")
    writer.wait_for_progress()
    yield writer
    writer.stop_and_verify()
    guest.run(f"fstrim /mnt; umount /mnt; e2fsck -f -n {device}")


@on_both_kernels
def test_mounted_device_survives_storage_faults_and_gateway_restarts(cluster, guest):
    def get_claim_holder():
        return cluster.run_json("volume", "show", "records")["writer"]

    host = register_host(cluster, "db1", "records")
    guest.run("modprobe nbd")
    gateway = attach_device(host, guest)
    with write_to_ext4(guest, "/dev/nbd0") as writer:
        inject_all_faults(cluster, writer.wait_for_progress)

        assert "stays attached" in stop_gateway(gateway)
        assert get_claim_holder() == "db1"
        gateway = attach_device(host, guest)
        writer.wait_for_progress()

        gateway.send_signal("STOP")
        wait_for_pending_request(writer, "nbd0")
        kill_gateway(gateway)
        cluster.run("volume", "resize", "records", "--size", "128M")
        gateway = attach_device(host, guest)
    assert int(guest.run("blockdev --getsize64 /dev/nbd0")) == 128 * 2**20
    assert "detached /dev/nbd0" in stop_gateway(gateway)
    assert not get_claim_holder()
    assert int(guest.run("blockdev --getsize64 /dev/nbd0")) == 0


@on_both_kernels
def test_mounted_device_grows_with_its_volume(cluster, guest):
    def resize_and_fill(size_mebibytes):
        cluster.run("volume", "resize", "records", "--size", f"{size_mebibytes}M")
        gateway.wait_until(f"[ $(blockdev --getsize64 /dev/nbd0) = {size_mebibytes * 2**20} ]")
        guest.run(f"""head -c 1M /dev/urandom >/run/expected
            dd if=/run/expected of=/dev/nbd0 bs=1M seek={size_mebibytes - 1} oflag=direct
            dd if=/dev/nbd0 bs=1M skip={size_mebibytes - 1} iflag=direct | cmp - /run/expected
            resize2fs /dev/nbd0""")

    guest.run("modprobe nbd; ln -s /proc/mounts /etc/mtab")
    gateway = attach_device(register_host(cluster, "db1", "records"), guest)
    with write_to_ext4(guest, "/dev/nbd0") as writer:
        resize_and_fill(128)
        crash_owner(cluster, writer.wait_for_progress)
        resize_and_fill(192)
        guest.run("fallocate -l 140M /mnt/large")
    assert "cannot" not in stop_gateway(gateway)


@on_both_kernels
def test_device_errors_and_detach(cluster, guest):
    def get_error(arguments):
        return guest.run(make_attach_command(cluster, arguments), expected_status=1)

    cluster.create_volume("pharmacy")
    assert "run 'modprobe nbd'" in get_error("records --device /dev/nbd0")
    guest.run("modprobe nbd nbds_max=2")
    assert "no block device /dev/nbd2" in get_error("records --device /dev/nbd2")

    gateway = attach_device(cluster, guest)
    assert "a running gateway serves volume 'records'" in get_error("records --device /dev/nbd0")
    guest.run("echo marker >/dev/nbd0")
    kill_gateway(gateway)
    assert "waits for the gateway of volume 'records'" in get_error("pharmacy --device /dev/nbd0")
    assert "detached" in stop_gateway(attach_device(cluster, guest))

    cluster.run("snapshot", "create", "backup", "--volume", "records")
    gateway = attach_device(cluster, guest, "records@backup")
    assert guest.run("head -c 7 /dev/nbd0; blockdev --getro /dev/nbd0") == "marker\n1\n"

    reader = GuestProcess(guest, "reader", "sh -c 'echo open; exec sleep 1000' 3</dev/nbd0")
    reader.wait_for_output("open")
    assert "stays attached" in stop_gateway(gateway)
    reader.send_signal("KILL")
    reader.wait_for_exit(KILLED_STATUS)
    attach_device(cluster, guest, "pharmacy")
    guest.run("cmp -n 4096 /dev/nbd0 /dev/zero; echo writable >/dev/nbd0")


@on_both_kernels
def test_attach_waits_for_a_process_that_probes_the_device(cluster, guest):
    guest.run("modprobe nbd")
    probe = GuestProcess(guest, "probe", "sh -c 'echo open; exec sleep 1000' 3</dev/nbd0")
    probe.wait_for_output("open")
    gateway = GuestProcess(
        guest, "gateway", make_attach_command(cluster, "records --device /dev/nbd0"))
    gateway.wait_until("dmesg | grep -q 'nbd0 already in use'")
    probe.send_signal("KILL")
    gateway.wait_for_output("serving records on /dev/nbd0")
    guest.run("cmp -n 4096 /dev/nbd0 /dev/zero")


@pytest.mark.extended
@on_both_kernels
def test_long_outages_cause_no_error(cluster, guest):
    guest.run("modprobe nbd")
    gateway = attach_device(cluster, guest)
    with write_to_ext4(guest, "/dev/nbd0") as writer:
        cluster.run_dev("kill", *CONTROLLERS)
        time.sleep(OUTAGE_SECONDS)
        cluster.run_dev("up")
        writer.wait_for_progress()

        kill_gateway(gateway)
        time.sleep(OUTAGE_SECONDS)
        attach_device(cluster, guest)


@pytest.mark.extended
@on_both_kernels
def test_running_gateway_replaces_a_broken_connection(cluster, guest):
    guest.run("modprobe nbd")
    attach_device(cluster, guest)
    with write_to_ext4(guest, "/dev/nbd0"):
        guest.run("""python3 - $(cat /run/nbd0.pid) <<END
import ctypes, os, socket, stat, sys
PIDFD_GETFD = 438
gateway = os.pidfd_open(int(sys.argv[1]))
for name in os.listdir(f"/proc/{sys.argv[1]}/fd"):
    duplicate = ctypes.CDLL(None).syscall(PIDFD_GETFD, gateway, int(name), 0)
    if duplicate >= 0 and stat.S_ISSOCK(os.fstat(duplicate).st_mode):
        stream = socket.socket(fileno=duplicate)
        is_listener = stream.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN)
        if stream.family == socket.AF_UNIX and not is_listener:
            stream.shutdown(socket.SHUT_RDWR)
END""")
    assert "reconnected socket" in guest.read_console()


@pytest.mark.extended
@on_both_kernels
def test_nbd_client_connects_a_device_to_the_socket(cluster, guest):
    gateway = GuestProcess(
        guest, "gateway", make_attach_command(cluster, "records --socket /run/nbd.sock"))
    gateway.wait_for_output("serving")
    guest.run("modprobe nbd; nbd-client -unix /run/nbd.sock /dev/nbd0 -name records")
    command = make_attach_command(cluster, "records --device /dev/nbd0")
    assert "another NBD client" in guest.run(command, expected_status=1)
    with write_to_ext4(guest, "/dev/nbd0") as writer:
        inject_all_faults(cluster, writer.wait_for_progress)
    guest.run("nbd-client -d /dev/nbd0")
    assert "closed a connection" not in stop_gateway(gateway)


def test_qemu_disk_survives_a_takeover_and_gateway_restarts(cluster, tmp_path):
    with contextlib.ExitStack() as cleanup:
        gateway = cleanup.enter_context(Gateway(cluster, [cluster.create_volume("records")]))
        guest = cleanup.enter_context(start_guest(cluster, tmp_path / "guest", qemu_arguments=[
            "-blockdev", "driver=nbd,node-name=disk,export=records,reconnect-delay=86400,"
            f"discard=unmap,server.type=unix,server.path={gateway.socket_path}",
            "-device", "virtio-blk-pci,drive=disk"]))
        guest.run("modprobe virtio_blk")
        with write_to_ext4(guest, "/dev/vda") as writer:
            crash_owner(cluster, writer.wait_for_progress)
            for stop_signal in (signal.SIGTERM, signal.SIGKILL) * 2:
                gateway.process.send_signal(signal.SIGSTOP)
                wait_for_pending_request(writer, "vda")
                gateway.process.send_signal(stop_signal)
                gateway.process.send_signal(signal.SIGCONT)
                gateway.process.wait()
                gateway = cleanup.enter_context(
                    Gateway(cluster, ["records"], socket_path=gateway.socket_path))
                writer.wait_for_progress()


@pytest.mark.parametrize("arguments, expected_status, expected_text", [
    ("records", 2, "--socket,--device"),
    ("records --socket nbd.sock --device /dev/nbd0", 2, "--socket,--device"),
    ("records pharmacy --device /dev/nbd0", 1, "takes one volume, not 2"),
    ("records --device /dev/nbd0p1", 1, "'/dev/nbd0p1' is not an NBD device"),
])
def test_invalid_device_arguments(cluster, arguments, expected_status, expected_text):
    result = cluster.run("attach", *arguments.split(), expected_status=expected_status)
    assert expected_text in result.stderr
