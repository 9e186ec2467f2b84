"""Shelves whose data disks are block devices. pair0-shelf0 has loop devices, and the others have
image files, which take the same code path."""

import contextlib
import os
import random
import subprocess
import tempfile
import tomllib
import urllib.request
from pathlib import Path

import pytest

from harness.api import ApiClient
from harness.cluster import POOL, SHELVES, STALL_TOLERANT_SETTINGS
from harness.namespace import Namespace
from harness.pool_disks import erase_pools, set_pool_key
from harness.redundancy import wait_for_repair
from harness.waiting import wait_until

MIB = 1024 * 1024
# Larger than the journal, so most of it can only be on the data disks.
CONTENTS = random.Random(1).randbytes(48 * MIB)
SHELF = SHELVES[0]
DISK = f"{SHELF}/{POOL}-data0"
FLUSH_COUNT_INDEX = 15  # In /sys/block/DEVICE/stat.


class Devices:
    """Each shelf's pattern matches only the links or images in its own directory."""

    def __init__(self, cluster, directory, stack):
        self.cluster = cluster
        self.directory = directory
        self.stack = stack
        self.images = {}  # By device path.

    def create_device(self, shelf=SHELF, size_mib=80, sector_size=512):
        """Return the device's canonical path."""
        image = self.directory / f"{len(self.images)}.image"
        with image.open("wb") as file:
            file.truncate(size_mib * MIB)
        path = image
        if shelf == SHELF:
            path = Path(subprocess.check_output(
                ["losetup", "--find", "--show", f"--sector-size={sector_size}", image],
                text=True).strip())
            self.stack.callback(subprocess.run, ["losetup", "--detach", path], check=True)
        self.images[path] = image
        self.connect_device(path, shelf)
        return path

    def add_second_path(self, path):
        """Return another loop device of the same image, like the second port of a drive."""
        second_path = Path(subprocess.check_output(
            ["losetup", "--find", "--show", self.images[path]], text=True).strip())
        self.stack.callback(subprocess.run, ["losetup", "--detach", second_path], check=True)
        self.connect_device(second_path)
        return second_path

    def connect_device(self, path, shelf=SHELF):
        (self.directory / shelf / path.name).symlink_to(path)

    def disconnect_device(self, path):
        (self.directory / SHELF / path.name).unlink()

    def resize_device(self, path, size_mib):
        os.truncate(self.images[path], size_mib * MIB)
        if path.is_block_device():
            subprocess.run(["losetup", "--set-capacity", path], check=True)

    def add_spare(self, shelf=SHELF, size_mib=80, *options):
        path = self.create_device(shelf, size_mib)
        self.cluster.run("disk", "format", shelf, path, *options)
        return path

    def list_devices(self):
        return {Path(device["path"]): device
                for device in self.cluster.run_json("disk", "devices")["devices"]}

    def find_device(self, disk=DISK):
        return next((path for path, device in self.list_devices().items()
                     if device["disk"] == disk and device["state"] == "in_use"), None)

    def use_devices(self):
        for shelf in SHELVES:
            (self.directory / shelf).mkdir(parents=True)
            self.cluster.edit_config(f'^name = "{shelf}"$',
                                     f'\\g<0>\ndevices = ["{self.directory / shelf}/*"]')

    def start_cluster(self, sizes_mib=(80, 80)):
        for shelf in SHELVES:
            for size_mib in sizes_mib:
                self.add_spare(shelf, size_mib)
        self.cluster.run_dev("up")
        wait_for_repair(self.cluster)


def start_single_pool(cluster):
    cluster.start(pool_size="128M", journal_size="16M",
                  settings={**STALL_TOLERANT_SETTINGS, "rebuild.spare_delay": "1s"})
    erase_pools(cluster, 2)
    cluster.edit_config(r'^\[\[pairs.pools\]\]\n(\w.*\n)*name = "pair0-b-pool0"\n(\w.*\n)*', "")


@pytest.fixture
def tmp_path():
    """In memory, because other programs can stall the machine's disk beyond the shelf timeout."""
    with tempfile.TemporaryDirectory(prefix="pairstore-", dir="/dev/shm") as directory:
        yield Path(directory)


@pytest.fixture
def device_factory(unstarted_cluster, tmp_path):
    start_single_pool(unstarted_cluster)
    with contextlib.ExitStack() as stack:
        yield Devices(unstarted_cluster, tmp_path / "devices", stack)
        unstarted_cluster.stop()


@pytest.fixture
def devices(device_factory):
    device_factory.use_devices()
    return device_factory


def fill_volume(cluster, start_gateway, contents=CONTENTS):
    handle = start_gateway(cluster.create_volume("filled", len(contents))).connect("filled")
    for offset in range(0, len(contents), MIB):
        handle.pwrite(contents[offset:offset + MIB], offset)
    cluster.wait_for_checkpoint()
    return handle


def verify_without_shelf(cluster, handle, shelf=SHELVES[1], contents=CONTENTS):
    """Read from a new owner, whose cache is empty."""
    wait_for_repair(cluster)
    cluster.run("takeover", cluster.get_pool()["current_owner"])
    cluster.run_dev("kill", shelf)
    is_equal = all(handle.pread(MIB, offset) == contents[offset:offset + MIB]
                   for offset in range(0, len(contents), MIB))
    assert is_equal


def count_flushes(path):
    return int(Path("/sys/block", path.name, "stat").read_text().split()[FLUSH_COUNT_INDEX])


def get_open_flags(process_id, path):
    flags = []
    for link in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # The shelf has closed the descriptor.
            if link.readlink() == path:
                information = Path(f"/proc/{process_id}/fdinfo/{link.name}").read_text()
                flags.append(int(information.split()[3], 8))
    return flags


def get_spare_metric(cluster):
    shelf = tomllib.loads(cluster.config_path.read_text())["pairs"][0]["shelves"][0]
    with urllib.request.urlopen(f"http://{shelf['metrics_address']}/metrics") as response:
        return next(float(line.split()[-1]) for line in response.read().decode().splitlines()
                    if line.startswith("pairstore_shelf_spare_devices"))


def test_every_checkpoint_flushes_devices_that_are_opened_for_direct_io(devices, start_gateway):
    cluster = devices.cluster
    devices.start_cluster()
    handle = fill_volume(cluster, start_gateway)
    assert not list(cluster.directory.glob("*/*-data*.disk"))
    paths = [devices.find_device(f"{SHELF}/{POOL}-data{slot}") for slot in range(2)]
    report = ApiClient(cluster).send_request("GET", "/v1/devices")
    assert [device["state"] for device in report["devices"]] == ["in_use"] * 6
    flags = get_open_flags(cluster.get_process_id(SHELF), paths[0])
    assert flags and all(flag & os.O_DIRECT for flag in flags)
    for index in range(3):
        initial_counts = [count_flushes(path) for path in paths]
        handle.pwrite(CONTENTS[index * MIB:(index + 1) * MIB], index * MIB)
        cluster.wait_for_checkpoint()
        assert all(count_flushes(path) > count for path, count in zip(paths, initial_counts))
    assert "is in use" in cluster.run("disk", "format", SHELF, paths[0], "--force",
                                      expected_status=1).stderr
    verify_without_shelf(cluster, handle)
    cluster.stop()
    cluster.run("check")
    assert POOL in cluster.run("disk", "format", SHELF, paths[0], expected_status=1).stderr


def test_disks_are_found_by_label_after_their_paths_are_exchanged(devices, start_gateway):
    cluster = devices.cluster
    devices.start_cluster()
    handle = fill_volume(cluster, start_gateway)
    shelf = SHELVES[1]
    first, second = (devices.find_device(f"{shelf}/{POOL}-data{slot}") for slot in range(2))
    cluster.run_dev("kill", shelf)
    temporary_path = first.rename(first.with_suffix(".moved"))
    second.rename(first)
    temporary_path.rename(second)
    cluster.run_dev("start", shelf)
    verify_without_shelf(cluster, handle, SHELVES[2])
    assert "was replaced" not in cluster.read_log("pair0-a")
    cluster.run_dev("start", SHELVES[2])
    wait_for_repair(cluster)
    assert devices.find_device(f"{shelf}/{POOL}-data0") == second


def test_absent_device_is_not_created_and_returns_without_a_restart(devices, start_gateway):
    cluster = devices.cluster
    devices.start_cluster()
    handle = fill_volume(cluster, start_gateway)
    path = devices.find_device()
    cluster.run_dev("kill", SHELF)
    devices.disconnect_device(path)
    unformatted_path = devices.create_device()
    cluster.run_dev("start", SHELF)
    wait_until(lambda: "no free device has the label" in cluster.run("status").stdout)
    assert "no spare" in cluster.run("disk", "replace", DISK, expected_status=1).stderr
    assert devices.list_devices()[unformatted_path]["state"] == "unformatted"
    assert not any(devices.images[unformatted_path].read_bytes()[:MIB])
    assert not list(cluster.directory.glob("*/*-data*.disk"))
    devices.connect_device(path)
    verify_without_shelf(cluster, handle)
    assert "was replaced" not in cluster.read_log("pair0-a")


def test_spare_replaces_a_failed_device_without_a_command(devices, start_gateway):
    cluster = devices.cluster
    devices.start_cluster()
    handle = fill_volume(cluster, start_gateway)
    small_path = devices.add_spare(SHELF, 16)
    large_path = devices.add_spare(SHELF, 200)
    spare_path = devices.add_spare(SHELF, 96)
    wait_until(lambda: get_spare_metric(cluster) == 2, "the shelf counts the adequate spares")
    devices.resize_device(devices.find_device(), 0)  # All further I/O fails.
    for offset in range(0, 8 * MIB, MIB):
        handle.pwrite(CONTENTS[offset:offset + MIB], offset)
    wait_until(lambda: devices.find_device() == spare_path, "the smallest adequate spare is used")
    wait_for_repair(cluster)
    states = {path: device["state"] for path, device in devices.list_devices().items()}
    assert (states[small_path], states[large_path]) == ("spare", "spare")
    assert "asking its shelf for a spare" in cluster.run("events").stdout
    verify_without_shelf(cluster, handle)


def test_replaced_device_does_not_return_after_a_restart(devices, start_gateway):
    cluster = devices.cluster
    devices.start_cluster()
    handle = fill_volume(cluster, start_gateway)
    path = devices.find_device()
    cluster.run("disk", "fail", DISK)
    spare_path = devices.add_spare()
    wait_until(lambda: devices.find_device() == spare_path)
    wait_for_repair(cluster)
    cluster.run_dev("kill", SHELF)
    (cluster.directory / SHELF / f"{POOL}-mailbox.disk").unlink()
    cluster.run_dev("start", SHELF)
    wait_until(lambda: cluster.run("disk", "devices", expected_status=None).returncode == 0
               and devices.find_device() == spare_path)
    assert devices.list_devices()[path]["state"] == "replaced"
    verify_without_shelf(cluster, handle)


def test_shelf_uses_the_recorded_device_despite_a_higher_number(devices, start_gateway):
    cluster = devices.cluster
    devices.start_cluster()
    handle = fill_volume(cluster, start_gateway)
    path = devices.find_device()
    spare_path = devices.add_spare()
    cluster.run("disk", "fail", DISK)
    wait_until(lambda: devices.find_device() == spare_path)
    wait_for_repair(cluster)
    cluster.run_dev("kill", SHELF)
    devices.disconnect_device(spare_path)
    cluster.run_dev("start", SHELF)
    wait_until(lambda: cluster.read_log("pair0-a").count("is a replacement") == 2)
    wait_for_repair(cluster)
    cluster.run_dev("kill", SHELF)
    devices.connect_device(spare_path)
    cluster.run_dev("start", SHELF)
    wait_for_repair(cluster)
    wait_until(lambda: devices.find_device() == path, "the recorded device is used")
    verify_without_shelf(cluster, handle)


def test_drive_with_two_paths_is_taken_once_and_not_formatted(devices, start_gateway):
    cluster = devices.cluster
    for shelf in SHELVES:
        paths = [devices.add_spare(shelf) for _ in range(2)]
        if shelf == SHELF:
            drive_paths = paths + [devices.add_second_path(path) for path in paths]
    cluster.run_dev("up")
    wait_for_repair(cluster)
    handle = fill_volume(cluster, start_gateway)
    wait_until(lambda: [devices.list_devices()[path]["state"] for path in drive_paths]
               == ["in_use"] * 4, "every path is listed as in use")
    for path in drive_paths:
        assert "is in use" in cluster.run("disk", "format", SHELF, path, "--force",
                                          expected_status=1).stderr
    verify_without_shelf(cluster, handle)


def test_spare_at_the_path_of_a_failed_device_replaces_it(devices):
    shelf = SHELVES[1]
    disk = f"{shelf}/{POOL}-data0"
    devices.start_cluster()
    path = devices.find_device(disk)
    path.unlink()
    wait_until(lambda: devices.find_device(disk) is None, "the disk fails")
    with path.open("wb") as file:
        file.truncate(80 * MIB)
    devices.cluster.run("disk", "format", shelf, path)
    wait_until(lambda: devices.find_device(disk) == path, "the spare is used")
    wait_for_repair(devices.cluster)


def test_new_pool_takes_spares_instead_of_its_predecessors_devices(devices, start_gateway):
    cluster = devices.cluster
    devices.start_cluster()
    erase_pools(cluster, 2)
    labels = {path: image.read_bytes()[:MIB] for path, image in devices.images.items()}
    devices.start_cluster()
    verify_without_shelf(cluster, fill_volume(cluster, start_gateway))
    cluster.run_dev("start", SHELVES[1])
    wait_for_repair(cluster)
    wait_until(lambda: {path for path, device in devices.list_devices().items()
                        if device["state"] == "foreign"} == set(labels))
    assert all(devices.images[path].read_bytes()[:MIB] == label for path, label in labels.items())


def test_larger_devices_add_capacity(devices, start_gateway):
    cluster = devices.cluster
    for key, value in ("data_disks_per_shelf", 4), ("data_disk_size", "15M"), ("capacity", "1G"):
        set_pool_key(cluster, key, value)
    devices.start_cluster(sizes_mib=(32, 32, 64, 64))
    # Equal disks of 32 MiB hold 108 MiB with the parity reserve.
    wait_until(lambda: cluster.get_pool()["capacity_bytes"] > 160 * MIB)
    contents = CONTENTS * 3 + CONTENTS[:14 * MIB]
    handle = fill_volume(cluster, start_gateway, contents)
    used_sizes = sorted(disk["used_bytes"] for disk in cluster.list_disks()
                        if disk["shelf"] == SHELF)
    assert used_sizes[2] > 1.5 * used_sizes[1]
    verify_without_shelf(cluster, handle, contents=contents)


def test_pool_adds_spares_as_disks_and_uses_grown_devices(devices):
    cluster = devices.cluster
    set_pool_key(cluster, "data_disk_size", "64M")
    devices.start_cluster()
    for path in devices.images:
        devices.resize_device(path, 96)
    cluster.run("disk", "grow")
    wait_until(lambda: [disk["size_bytes"] // MIB for disk in cluster.list_disks()] == [95] * 6)
    set_pool_key(cluster, "data_disks_per_shelf", 3)
    assert "no spare" in cluster.run("disk", "add", POOL, expected_status=1).stderr
    paths = [devices.add_spare(shelf, 96) for shelf in SHELVES]
    wait_until(lambda: all(devices.list_devices().get(path, {}).get("state") == "spare"
                           for path in paths))
    assert "Added 3 disks" in cluster.run("disk", "add", POOL).stdout


def test_shelf_moves_from_files_to_devices_online(device_factory, start_gateway):
    cluster = device_factory.cluster
    cluster.edit_config('^spare_delay = .*', 'spare_delay = "1h"')
    cluster.run_dev("up")
    handle = fill_volume(cluster, start_gateway)
    device_factory.use_devices()
    spare_path = device_factory.add_spare(size_mib=16)
    cluster.run_dev("kill", SHELF)
    cluster.run_dev("start", SHELF)
    wait_for_repair(cluster)
    assert device_factory.list_devices()[spare_path]["state"] == "spare"
    cluster.run("disk", "fail", DISK)
    assert "no spare of at least" in cluster.run("disk", "replace", DISK, expected_status=1).stderr
    device_factory.resize_device(spare_path, 96)
    wait_until(lambda: device_factory.list_devices()[spare_path]["size_bytes"] > 90 * MIB)
    cluster.run("disk", "replace", DISK)
    assert device_factory.find_device() == spare_path
    wait_for_repair(cluster)
    cluster.run_dev("kill", SHELF)
    cluster.run_dev("start", SHELF)
    wait_for_repair(cluster)
    assert device_factory.find_device() == spare_path
    verify_without_shelf(cluster, handle)


def test_format_refuses_sectors_above_the_block_size(devices):
    try:
        path = devices.create_device(sector_size=8192)
    except subprocess.CalledProcessError:
        pytest.skip("the kernel has no loop devices with sectors above the page size")
    assert "sectors of 8192 bytes" in devices.cluster.run("disk", "format", SHELF, path,
                                                          expected_status=1).stderr


def test_format_refuses_devices_with_other_contents(devices, tmp_path):
    def get_refusal(*arguments):
        return devices.cluster.run("disk", "format", SHELF, *arguments, expected_status=1).stderr

    empty_path, path = devices.create_device(), devices.create_device()
    missing_path = devices.directory / SHELF / "missing"
    assert "does not exist" in get_refusal(missing_path) and not missing_path.exists()
    assert "matches no pattern" in get_refusal(devices.create_device(SHELVES[1]))
    assert "at least 4M" in get_refusal(devices.create_device(size_mib=1))
    assert "no pool 'other'" in get_refusal(path, "--pool", "other")

    with path.open("r+b") as file:
        file.seek(-1, os.SEEK_END)
        file.write(b"x")
    assert "unknown type" in get_refusal(path)
    with path.open("r+b") as file:
        file.seek(446)
        partition = bytes([0, 0, 0, 0, 0x83, 0, 0, 0, 0, 8, 0, 0, 0, 8])
        file.write(partition.ljust(64, b"\0") + b"\x55\xaa")
    assert "type dos" in get_refusal(path)
    subprocess.run(["mkfs.ext4", "-qF", path], check=True)
    assert "type ext4" in get_refusal(empty_path, path)
    assert not any(devices.images[empty_path].read_bytes()[:MIB])

    mount_point = tmp_path / "mounted"
    mount_point.mkdir()
    # A concurrent test's new namespace would copy a mount of this one, and keep the device busy.
    with contextlib.closing(Namespace()) as namespace:
        namespace.run("mount", str(path), str(mount_point), input_text="")
        assert "is in use" in get_refusal(path, "--force")
        namespace.run("umount", str(mount_point), input_text="")
    devices.cluster.run("disk", "format", SHELF, path, "--force")
    assert subprocess.run(["blkid", "--probe", path]).returncode == 2  # No signature.
    devices.cluster.run("disk", "format", SHELF, path, "--pool", POOL)
