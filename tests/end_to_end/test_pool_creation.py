"""Only an explicit command creates a pool, and a recreated pool repeats no ID."""

import dataclasses
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness.cluster import CONTROLLERS, SHELVES
from harness.disk_files import fill_volume, has_contents
from harness.gateway import Gateway
from harness.nvme_initiator import SECTOR_SIZE, SUCCESS, NvmeInitiator, NvmePath, get_namespace_id
from harness.releases import make_release_view
from harness.waiting import wait_until

CONTENTS = b"records!" * 2**17
NODES = (*SHELVES, *CONTROLLERS)
SIZES = {"pool_size": "32M", "journal_size": "8M"}


def start_with_empty_directories(cluster, nodes=NODES):
    """Restart all nodes, of which nodes find their file systems unmounted."""
    cluster.run_dev("kill", *NODES)
    for node in nodes:
        (cluster.directory / node).rename(cluster.directory / f"{node}.unmounted")
    cluster.run_dev("start", *NODES)


def restore_directories(cluster, nodes=NODES):
    cluster.run_dev("kill", *NODES)
    for node in nodes:
        shutil.rmtree(cluster.directory / node)
        (cluster.directory / f"{node}.unmounted").rename(cluster.directory / node)
    cluster.run_dev("start", *NODES)


def wait_for_creation_request(cluster):
    wait_until(lambda: "run `pairstore pool create pair0-a-pool0`"
               in cluster.run("status", expected_status=None).stdout, "status names the command")


def test_new_deployment_creates_its_first_pools(unstarted_cluster):
    cluster = unstarted_cluster.start(**SIZES)
    cluster.stop()
    nodes = (*NODES, "etcd", "manager")
    for node in nodes:
        shutil.rmtree(cluster.directory / node)
    cluster.run_dev("start", *nodes)
    assert cluster.run("pool", "create", "pair0").stdout.count("is created") == 2
    fill_volume(cluster, cluster.create_volume("db", size="1M"), CONTENTS)
    assert has_contents(cluster, "db", CONTENTS)


def test_nodes_that_start_before_their_mounts_create_nothing(unstarted_cluster):
    cluster = unstarted_cluster.start(**SIZES)
    fill_volume(cluster, cluster.create_volume("db", size="1M"), CONTENTS)
    assert "pair0-a-pool0 already exists" in cluster.run("pool", "create", "pair0").stdout
    assert "'pair9'" in cluster.run("pool", "create", "pair9", expected_status=1).stderr

    start_with_empty_directories(cluster)
    cluster.run_dev("kill", "manager")
    cluster.run_dev("start", "manager")
    wait_for_creation_request(cluster)
    for pool, evidence in (("pair0-a-pool0", "volume 'db'"), ("pair0-b-pool0", "pair0 is active")):
        error = cluster.run("pool", "create", pool, expected_status=1).stderr
        assert evidence in error and "--recreate" in error
    cluster.run("takeover", "pair0-b", "--accept-data-loss", "--timeout", "1s", expected_status=1)
    assert {pool["state"] for pool in cluster.get_pools()} == {"offline"}

    restore_directories(cluster)
    cluster.wait_for_pools(state="online")
    assert has_contents(cluster, "db", CONTENTS)

    start_with_empty_directories(cluster)
    assert "pair0-b-pool0 is created" in cluster.run("pool", "create", "pair0", "--recreate").stdout
    cluster.wait_for_pools(state="online", takeover_possible=True)


def test_requests_share_the_attempts_to_reach_offline_pools(unstarted_cluster):
    cluster = unstarted_cluster.start(**SIZES)
    cluster.run_dev("kill", *CONTROLLERS, "manager")
    cluster.run_dev("start", "manager")

    def collect_errors(_):
        return [cluster.run("host", "list", expected_status=1).stderr for _ in range(3)]

    with ThreadPoolExecutor(12) as executor:
        for errors in executor.map(collect_errors, range(12)):
            assert all("catch up with a pool" in error for error in errors), errors


def test_a_journal_that_knows_the_pool_prevents_its_creation(unstarted_cluster):
    cluster = unstarted_cluster.start(**SIZES)
    start_with_empty_directories(cluster, (*SHELVES, "pair0-a"))
    command = ("pool", "create", "pair0-a-pool0", "--timeout", "1s")
    assert "empty or rolled back" in cluster.run(*command, expected_status=1).stderr
    cluster.run_dev("kill", "pair0-b")
    assert "pair0-b is down" in cluster.run(*command, expected_status=1).stderr


@pytest.mark.parametrize("creation", ["pool create", "dev up"])
def test_released_gateway_cannot_write_a_recreated_pool(unstarted_cluster, creation):
    cluster = unstarted_cluster.start(**SIZES)
    cluster.create_volume("old", size="1M")
    released_file = cluster.directory / "released.toml"
    released_file.write_text(re.sub(r"(?m)^uuid = .*\n", "", cluster.config_path.read_text()))
    released = dataclasses.replace(make_release_view(cluster), host_file=released_file)
    with Gateway(released, ["old"]) as gateway:
        handle = gateway.connect("old")
        handle.pwrite(b"O" * 4096, 0)
        start_with_empty_directories(cluster)
        if creation == "dev up":
            cluster.run_dev("up")
        else:
            cluster.run("pool", "create", "pair0", "--recreate")
        fill_volume(cluster, cluster.create_volume("new", size="1M"), CONTENTS)
        with pytest.raises(nbd.Error):
            handle.pwrite(b"X" * 4096, 0)
    assert has_contents(cluster, "new", CONTENTS)


def test_recreated_pool_has_small_namespace_ids_and_another_nqn(unstarted_cluster):
    """Each scan of Linux takes time in proportion to the highest NSID."""
    cluster = unstarted_cluster.start(**SIZES)
    old_nqn = cluster.run_json("nvme", "list")["subsystems"][0]["nqn"]
    start_with_empty_directories(cluster)
    cluster.run("pool", "create", "pair0", "--recreate")
    initiator = NvmeInitiator(cluster, "db1", cluster.create_volume("new", size="1M"))
    fill_volume(cluster, cluster.create_volume("other", size="1M"), CONTENTS)
    path = initiator.connect_path("pair0-a")
    assert path.list_namespace_ids() == [get_namespace_id(cluster, "new")] == [1]
    assert path.write_sector(1, b"a") == SUCCESS
    assert path.read_sector(1).data == b"a" * SECTOR_SIZE
    assert path.read_sector(get_namespace_id(cluster, "other")).status != SUCCESS
    assert path.register_reservation_key(1, 0xABC) == SUCCESS
    assert "0xabc" in cluster.run("volume", "show", "new").stdout
    wait_until(lambda: any(path.identify_namespace(1)[16:24]), "the namespace has a utilization")
    with pytest.raises(AssertionError, match="Connect failed with status 0x4182"):
        NvmePath(initiator.get_address("pair0-a"), old_nqn, initiator.nqn)
