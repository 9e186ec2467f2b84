"""Pairs with more than three shelves: wide stripes, and adding and retiring shelves online."""

import random
import shutil
import tomllib

import pytest

from harness.cluster import CONTROLLERS, POOL, SHELVES, STALL_TOLERANT_SETTINGS, WATCHDOGS
from harness.disk_files import fill_volume, has_contents
from harness.redundancy import wait_for_redundancy, wait_for_repair
from harness.waiting import wait_until
from harness.writer import VerifyingWriter

MIB = 1024 * 1024
# Larger than the journal, so most of it can only be on the data disks.
CONTENTS = random.Random(1).randbytes(48 * MIB)
SETTINGS = {**STALL_TOLERANT_SETTINGS, "journal.sync": "true"}


class LoadedPool:
    """The pool of pair0-a, with CONTENTS in one volume and a verifying load on another."""

    def __init__(self, cluster, start_gateway):
        gateway = start_gateway(cluster.create_volume("filled"), cluster.create_volume("busy"))
        self.handle = gateway.connect("filled")
        for offset in range(0, len(CONTENTS), MIB):
            self.handle.pwrite(CONTENTS[offset:offset + MIB], offset)
        self.writer = VerifyingWriter(gateway.connect("busy"))
        self.writer.start_load()

    def verify_contents(self):
        self.writer.wait_for_progress()
        chunks = [self.handle.pread(MIB, offset) for offset in range(0, len(CONTENTS), MIB)]
        is_equal = b"".join(chunks) == CONTENTS
        assert is_equal


@pytest.fixture
def start_pool(unstarted_cluster, start_gateway):
    pools = []

    def start(shelf_count, pool_size="256M"):
        unstarted_cluster.start("--shelves", shelf_count, pool_size=pool_size, settings=SETTINGS)
        pools.append(LoadedPool(unstarted_cluster, start_gateway))
        return unstarted_cluster, pools[-1]

    yield start
    for pool in pools:
        pool.writer.verify_contents()


def test_eight_shelves_need_1_55_raw_bytes_and_survive_a_shelf_and_a_controller(start_pool):
    cluster, pool = start_pool(8, pool_size="1G")
    status = cluster.get_pools("pair0-a")[0]
    assert (status["data_column_count"], status["parity_column_count"]) == (14, 2)
    assert status["capacity_bytes"] == 1024 * MIB and not status["lacks_parity_reserve"]
    disk_paths = list(cluster.directory.glob(f"*/{status['name']}-data*.disk"))
    assert len(disk_paths) == 16
    assert sum(path.stat().st_size for path in disk_paths) <= 1.55 * status["capacity_bytes"]

    wait_for_redundancy(cluster)
    cluster.run_dev("kill", "pair0-shelf6", "pair0-a")
    cluster.wait_for_pools(state="online", current_owner="pair0-b")
    pool.verify_contents()
    assert cluster.get_node("pair0-shelf6")["state"] == "down"

    shutil.rmtree(cluster.directory / "pair0-shelf6")
    cluster.run_dev("start", "pair0-shelf6", "pair0-a")
    wait_for_redundancy(cluster)
    cluster.run_dev("kill", "pair0-shelf0")
    pool.verify_contents()


def test_added_shelf_takes_old_data_through_a_takeover(start_pool):
    cluster, pool = start_pool(3)
    wait_for_redundancy(cluster)
    assert "pair0-shelf3" in cluster.run_dev("add-shelf", "pair0").stdout
    cluster.run_dev("kill", "pair0-a")
    cluster.wait_for_pools(state="online", current_owner="pair0-b", data_column_count=6,
                           restriping_bytes=0, degraded_bytes=0)
    used_bytes = sum(disk["used_bytes"] for disk in cluster.run_json("disk", "list")["disks"]
                     if disk["shelf"] == "pair0-shelf3")
    assert used_bytes >= len(CONTENTS) // 3
    cluster.run_dev("kill", "pair0-shelf1")
    pool.verify_contents()


def test_retired_shelf_can_be_destroyed(start_pool):
    cluster, pool = start_pool(4)
    assert "too small" in cluster.run("disk", "retire-shelf", "pair0-shelf3",
                                      expected_status=1).stderr
    wait_for_redundancy(cluster)
    cluster.run_dev("add-shelf", "pair0")
    cluster.run("disk", "retire-shelf", "pair0-shelf3")
    cluster.run_dev("kill", "pair0-shelf3")
    shutil.rmtree(cluster.directory / "pair0-shelf3")
    wait_until(lambda: cluster.get_node("pair0-shelf3")["state"] == "unused")
    cluster.wait_for_pools(degraded_bytes=0, data_column_count=6, takeover_possible=True)
    cluster.run_dev("kill", "pair0-shelf4", "pair0-a")
    pool.verify_contents()


@pytest.mark.parametrize("keeps_log", [True, False], ids=["mailbox_file", "directory"])
def test_mailbox_is_restored_on_a_retired_quorum_shelf(unstarted_cluster, keeps_log):
    cluster = unstarted_cluster.start(pool_size="64M", settings=SETTINGS)
    wait_for_redundancy(cluster)
    cluster.run_dev("add-shelf", "pair0")
    contents = CONTENTS[:16 * MIB]
    fill_volume(cluster, cluster.create_volume("data"), contents)
    cluster.run("disk", "retire-shelf", SHELVES[0])
    wait_for_repair(cluster)
    owner = cluster.get_pool()["current_owner"]
    cluster.run_dev("kill", SHELVES[0], SHELVES[2])
    cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
    for shelf in SHELVES[0], SHELVES[2]:
        role = "mailbox" if keeps_log and shelf == SHELVES[0] else "*"
        for path in (cluster.directory / shelf).glob(f"{POOL}-{role}.disk"):
            path.unlink()
    cluster.run_dev("start", SHELVES[0], SHELVES[2], *CONTROLLERS, *WATCHDOGS)
    wait_until(lambda: "if one has lost only its mailbox disk" in cluster.get_pool()["reason"])
    cluster.run("takeover", owner, "--accept-data-loss")
    cluster.wait_for_pool(state="online")
    assert has_contents(cluster, "data", contents)


def test_quorum_shelf_is_drained_and_moves_to_another_machine(start_pool):
    cluster, pool = start_pool(3)
    assert "add another shelf" in cluster.run("disk", "retire-shelf", "pair0-shelf0",
                                              expected_status=1).stderr
    wait_for_redundancy(cluster)
    cluster.run_dev("add-shelf", "pair0")
    assert "keeps its mailbox" in cluster.run("disk", "retire-shelf", "pair0-shelf0").stdout
    assert all(disk["shelf"] != "pair0-shelf0" for disk in cluster.list_disks())
    assert cluster.get_node("pair0-shelf0")["state"] == "up"

    cluster.run_dev("kill", "pair0-shelf0")
    shutil.rmtree(cluster.directory / "pair0-shelf0")
    cluster.edit_config(r'^(name = "pair0-shelf0"\n(?:\w.*\n)*?address = ")127.0.0.1(.*)',
                        r"\g<1>127.0.0.2\2\nhas_data_disks = false")
    cluster.run_dev("start", "pair0-shelf0")
    for controller in CONTROLLERS:
        cluster.wait_for_pools(mirror_state="in_sync", takeover_possible=True)
        cluster.run("takeover", controller)
        cluster.run_dev("kill", controller)
        cluster.run_dev("start", controller)
    wait_for_redundancy(cluster)
    assert not list(cluster.directory.glob("pair0-shelf0/*-data*.disk"))
    cluster.run_dev("kill", "pair0-shelf1", cluster.get_pool()["current_owner"])
    pool.verify_contents()


def test_shelf_is_not_added_before_both_controllers_know_it(cluster):
    with cluster.config_path.open("a") as file:
        file.write('\n[[pairs.shelves]]\nname = "extra"\naddress = "127.0.0.1:1"\n')
    refusal = cluster.run("disk", "add-shelf", "extra", expected_status=1)
    assert "runs without extra" in refusal.stderr and "rolling-restart" in refusal.stderr
    assert "no shelf 'other'" in cluster.run("disk", "add-shelf", "other", expected_status=1).stderr


def test_check_reads_the_files_of_data_shelves(unstarted_cluster, start_gateway):
    cluster = unstarted_cluster.start("--shelves", 5, settings=SETTINGS)
    handle = start_gateway(cluster.create_volume("filled")).connect("filled")
    for offset in range(0, len(CONTENTS), MIB):
        handle.pwrite(CONTENTS[offset:offset + MIB], offset)
    wait_for_redundancy(cluster)
    cluster.stop()
    cluster.run("check")
    with (cluster.directory / "pair0-shelf4/pair0-a-pool0-data1.disk").open("r+b") as file:
        file.seek(8192)
        file.write(CONTENTS[:4 * MIB])
    assert "pair0-shelf4" in cluster.run("check", expected_status=1).stdout


def test_host_file_lists_three_shelves(unstarted_cluster, tmp_path):
    cluster = unstarted_cluster.start("--shelves", 4)
    host_file = tmp_path / "db.toml"
    cluster.run("host", "create", "db", "--output", host_file)
    assert len(tomllib.loads(host_file.read_text())["pairs"][0]["shelves"]) == 3
    cluster.run("config", "validate", "--config", host_file, "--allow-shared-machines")


def test_controller_whose_file_lacks_a_used_shelf_does_not_take_the_pool(unstarted_cluster):
    cluster = unstarted_cluster.start("--shelves", 4, settings=SETTINGS)
    wait_until(lambda: all(disk["used_bytes"]
                           for disk in cluster.run_json("disk", "list")["disks"]))
    wait_for_redundancy(cluster)
    text = cluster.config_path.read_text()
    start = text.index('[[pairs.shelves]]\nname = "pair0-shelf3"')
    cluster.config_path.write_text(
        (text[:start] + text[text.index("[[pairs.pools]]", start):]).replace('"512M"', '"64M"'))
    cluster.run_dev("kill", CONTROLLERS[1])
    cluster.run_dev("start", CONTROLLERS[1])
    wait_until(lambda: all("lists only 3 shelves" in pool["takeover_obstacle"]
                           for pool in cluster.get_pools()), "the partner names the cause")
    cluster.config_path.write_text(text)
