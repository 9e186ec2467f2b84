"""Disk management, rebuild, scrub and the offline check."""

import random
import re
import shutil

import nbd
import pytest

from harness.cluster import CONTROLLERS, SHELVES
from harness.waiting import wait_until

MIB = 1024 * 1024
DISK_LABEL_SIZE = 8192
# Larger than the journal, so most of it can only be on the data disks.
CONTENTS = random.Random(1).randbytes(48 * MIB)


class FilledPool:
    """The pool of pair0-a, with CONTENTS in one volume."""

    def __init__(self, cluster, start_gateway):
        self.cluster = cluster
        self.name = self.get_status()["name"]
        self.handle = start_gateway(cluster.create_volume("filled")).connect("filled")
        self.write_contents()

    def write_contents(self):
        for offset in range(0, len(CONTENTS), MIB):
            self.handle.pwrite(bytes(memoryview(CONTENTS)[offset:][:MIB]), offset)

    def verify_contents(self):
        chunks = [self.handle.pread(MIB, offset) for offset in range(0, len(CONTENTS), MIB)]
        is_equal = b"".join(chunks) == CONTENTS
        assert is_equal

    def get_status(self):
        return self.cluster.get_pools("pair0-a")[0]

    def get_disk_name(self, shelf_index, slot_index):
        return f"{SHELVES[shelf_index]}/{self.name}-data{slot_index}"

    def get_disk_path(self, disk):
        return self.cluster.directory / f"{disk}.disk"

    def get_disk(self, name):
        disks = self.cluster.run_json("disk", "list")["disks"]
        return next(disk for disk in disks if disk["name"] == name)

    def corrupt_disk(self, name, size=32 * MIB):
        with self.get_disk_path(name).open("r+b") as file:
            file.seek(DISK_LABEL_SIZE)
            file.write(random.Random(name).randbytes(size))

    def run_scrub(self):
        count = self.get_status()["completed_scrub_count"]
        self.cluster.run("disk", "scrub", self.name)
        return self.cluster.wait_for_pools("pair0-a", completed_scrub_count=count + 1)[0]

    def wait_for_full_redundancy(self):
        for shelf in SHELVES:
            wait_until(lambda: self.cluster.get_node(shelf)["state"] == "up", f"{shelf} is up")
        self.cluster.wait_for_pools(state="online", degraded_bytes=0)


@pytest.fixture
def pool(cluster, start_gateway):
    return FilledPool(cluster, start_gateway)


@pytest.mark.cluster_settings({"rebuild.bytes_per_second": "1M"})
def test_status_shows_rebuild_progress_across_a_takeover(cluster, pool):
    disk = pool.get_disk_name(0, 1)
    cluster.run("disk", "fail", disk)
    cluster.run("disk", "replace", disk)
    cluster.run_dev("kill", "pair0-a")
    cluster.wait_for_pools(state="online", current_owner="pair0-b")
    wait_until(lambda: (pool.get_status()["rebuild"] or {}).get("completed_bytes"))
    assert "Rebuilding: " in cluster.run("status").stdout
    assert re.search(f"{disk} +rebuilding", cluster.run("disk", "list").stdout)
    pool.verify_contents()


def test_two_failed_disks_are_replaced_under_load(cluster, pool, workload):
    disks = [pool.get_disk_name(0, 0), pool.get_disk_name(1, 1)]
    for disk in disks:
        cluster.run("disk", "fail", disk)
        assert pool.get_disk(disk)["state"] == "failed"
        pool.get_disk_path(disk).unlink()
    refusal = cluster.run("disk", "fail", pool.get_disk_name(2, 0), expected_status=1)
    assert "no redundancy left" in refusal.stderr
    assert pool.get_status()["degraded_bytes"] > 0
    workload.wait_for_progress()

    for disk in disks:
        cluster.run("disk", "replace", disk)
    pool.wait_for_full_redundancy()
    cluster.run_dev("kill", SHELVES[2])
    pool.verify_contents()
    workload.verify_contents()


def test_disk_that_is_removed_while_in_service_is_left_out(cluster, pool):
    disk = pool.get_disk_name(1, 0)
    pool.get_disk_path(disk).unlink()
    pool.write_contents()
    pool.verify_contents()
    cluster.run("disk", "fail", disk)
    cluster.run("disk", "replace", disk)
    pool.wait_for_full_redundancy()
    # Stripes that left the disk out have all their parity, and are widened afterwards.
    wait_until(lambda: pool.get_disk(disk)["used_bytes"] > 0, f"{disk} holds data")


def test_every_shelf_is_replaced_by_an_empty_one_in_turn(cluster, pool, workload):
    for shelf in SHELVES:
        cluster.run_dev("kill", shelf)
        shutil.rmtree(cluster.directory / shelf)
        workload.wait_for_progress()
        cluster.run_dev("start", shelf)
        pool.wait_for_full_redundancy()
    pool.verify_contents()
    workload.verify_contents()


def test_added_disks_take_over_from_a_failed_disk(cluster, pool):
    assert "first raise" in cluster.run("disk", "add", pool.name, expected_status=1).stderr
    config = cluster.config_path.read_text().replace("per_shelf = 2", "per_shelf = 3", 1)
    cluster.config_path.write_text(re.sub("data_disk_size = .*", "", config))
    assert "set data_disk_size" in cluster.run("disk", "add", pool.name, expected_status=1).stderr
    cluster.config_path.write_text(config)
    assert "Added 3 disks" in cluster.run("disk", "add", pool.name).stdout

    disk = pool.get_disk_name(0, 0)
    cluster.run("disk", "fail", disk)
    pool.wait_for_full_redundancy()
    assert pool.get_disk(disk)["used_bytes"] == 0
    assert pool.get_disk(pool.get_disk_name(0, 2))["used_bytes"] > 0
    cluster.stop()
    cluster.run_dev("up")
    pool.verify_contents()


def test_added_disks_hold_a_larger_capacity(unstarted_cluster, start_gateway):
    def make_chunk(pass_index, index):
        return random.Random(f"{pass_index} {index}").randbytes(MIB)

    cluster = unstarted_cluster.start(pool_size="64M")
    pool = FilledPool(cluster, start_gateway)
    config = cluster.config_path.read_text().replace("per_shelf = 2", "per_shelf = 8", 1)
    cluster.config_path.write_text(config.replace('capacity = "64M"', 'capacity = "265M"', 1))
    assert "lower capacity" in cluster.run("disk", "add", pool.name, expected_status=1).stderr
    cluster.config_path.write_text(config.replace('capacity = "64M"', 'capacity = "264M"', 1))
    cluster.run("disk", "add", pool.name)
    cluster.stop()
    cluster.run_dev("up")
    handle = start_gateway(cluster.create_volume("large", size="216M")).connect("large")
    # The pool is exactly full, and three passes write more than its data columns hold.
    for pass_index in range(3):
        for index in range(216):
            handle.pwrite(make_chunk(pass_index, index), index * MIB)
    cluster.wait_for_pools("pair0-a", used_bytes=264 * MIB, journal_used_bytes=0)
    assert all(handle.pread(MIB, index * MIB) == make_chunk(2, index) for index in range(216))
    assert all(pool.get_disk(pool.get_disk_name(0, slot))["used_bytes"] > 0 for slot in range(8))
    pool.verify_contents()


def test_scrub_repairs_two_silently_corrupted_disks(cluster, pool):
    disks = [pool.get_disk_name(0, 0), pool.get_disk_name(1, 0)]
    for disk in disks:
        pool.corrupt_disk(disk)
    assert pool.run_scrub()["lost_row_count"] == 0
    assert all(pool.get_disk(disk)["repaired_block_count"] > 1000 for disk in disks)
    cluster.run_dev("kill", SHELVES[2])
    pool.verify_contents()


def test_three_corrupted_disks_give_errors_instead_of_wrong_data(pool):
    for shelf_index in range(len(SHELVES)):
        pool.corrupt_disk(pool.get_disk_name(shelf_index, 0), size=4 * MIB)
    with pytest.raises(nbd.Error) as raised:
        pool.verify_contents()
    assert raised.value.errno == "EIO"


@pytest.mark.parametrize("are_shelves_running", [True, False])
def test_check_reports_damage_without_repairing_it(cluster, pool, are_shelves_running):
    assert "stop both controllers" in cluster.run("check", expected_status=1).stderr
    if are_shelves_running:
        cluster.run_dev("kill", *CONTROLLERS)
    else:
        cluster.stop()
    assert cluster.run("check").stdout.count("no defects") == 2

    disk = pool.get_disk_name(2, 1)
    pool.corrupt_disk(disk)
    reports = [cluster.run("check", pool.name, expected_status=1).stdout for _ in range(2)]
    assert f"on disk {disk} are missing or damaged, and can be repaired" in reports[0]
    assert reports[0] == reports[1]
    cluster.run_dev("up")
    pool.verify_contents()


def test_wrong_disk_commands_are_refused(cluster):
    disk = cluster.run_json("disk", "list")["disks"][0]["name"]
    assert f"disk fail {disk}" in cluster.run("disk", "replace", disk, expected_status=1).stderr
    assert "no data disk 'sda'" in cluster.run("disk", "fail", "sda", expected_status=1).stderr
    assert "no pool 'sda'" in cluster.run("disk", "scrub", "sda", expected_status=1).stderr
    cluster.run("disk", "fail", disk)
    cluster.run_dev("kill", SHELVES[0])
    assert "shelf is running" in cluster.run("disk", "replace", disk, expected_status=1).stderr
    cluster.run_dev("kill", *CONTROLLERS)
    assert "both controllers are down" in cluster.run("disk", "list", expected_status=1).stderr
