"""NVMe hosts of a pair that an earlier release has set up."""

import pytest

from harness.cluster import CONTROLLERS, PAIR_NODES, STALL_TOLERANT_SETTINGS, WATCHDOGS
from harness.nvme_initiator import (SECTOR_SIZE, SUCCESS, WRITE_PROTECTED, NvmeInitiator,
                                    get_namespace_id)
from harness.releases import FIRST_RELEASE, SECOND_RELEASE, make_release_view
from harness.stored_clusters import load_cluster
from harness.waiting import wait_until

SETTINGS = {**STALL_TOLERANT_SETTINGS, "giveback.automatic": False, "checkpoint.interval": "1h"}


def create_shared_volume(released, stop_kind):
    """Let an NVMe host write a shared volume. Return the namespace's ID and UUID."""
    released.start(settings=SETTINGS)
    volumes = [released.create_volume(name) for name in ("shared", "private")]
    initiator = NvmeInitiator(released, "db1", *volumes)
    released.run("volume", "share", "shared")
    namespace_id = get_namespace_id(released, "shared")
    path = initiator.connect_path("pair0-a")
    assert path.write_sector(namespace_id, b"a") == SUCCESS
    uuid = path.read_namespace_uuid(namespace_id)
    if stop_kind == "dirty-journals":
        released.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
    return namespace_id, uuid


def connect_owner(cluster):
    [pool] = cluster.wait_for_pools("pair0-a", state="online")
    return NvmeInitiator(cluster, "db1", is_registered=True).connect_path(pool["current_owner"])


def has_grant(cluster):
    return "allow_duplicate_writes" in cluster.run_json("volume", "show", "shared")["hosts"][0]


@pytest.mark.parametrize("is_granted", [False, True], ids=["default", "granted"])
@pytest.mark.parametrize("stop_kind", ["clean-stop", "dirty-journals"])
def test_only_the_operator_grants_duplicate_writes(unstarted_cluster, stop_kind, is_granted):
    cluster = unstarted_cluster
    namespace_id, uuid = load_cluster(cluster, FIRST_RELEASE, create_shared_volume, stop_kind)
    if is_granted:
        with cluster.config_path.open("a") as cluster_file:
            cluster_file.write("\n[upgrade]\nallow_duplicate_writes = true\n")
    cluster.run_dev("up")

    path = connect_owner(cluster)
    assert path.read_namespace_uuid(namespace_id) == uuid
    assert path.read_namespace_nguid(namespace_id) == bytes(16)
    assert path.read_sector(namespace_id).data == b"a" * SECTOR_SIZE
    assert path.write_sector(get_namespace_id(cluster, "private"), b"b") == SUCCESS
    expected_status = SUCCESS if is_granted else WRITE_PROTECTED
    assert path.write_sector(namespace_id, b"b") == expected_status
    assert has_grant(cluster) == is_granted
    refusal = cluster.run("volume", "share", "private", expected_status=1)
    assert "--allow-duplicate-writes" in refusal.stderr

    # The decision is stored, so a replay under the opposite setting keeps it.
    cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
    cluster.run_dev("up", "--set", f"upgrade.allow_duplicate_writes={not is_granted}")
    path = connect_owner(cluster)
    assert path.write_sector(namespace_id, b"c") == expected_status
    cluster.run("volume", "map", "shared", "db1", "--allow-duplicate-writes")
    assert path.write_sector(namespace_id, b"d") == SUCCESS


def journal_grant_in_second_release(released):
    namespace_id, _ = create_shared_volume(released, "clean-stop")
    released.stop()
    second_release = make_release_view(released, SECOND_RELEASE)
    second_release.run_dev("up")
    assert connect_owner(second_release).write_sector(namespace_id, b"b") == SUCCESS
    assert second_release.get_pool()["journal_used_bytes"] > 0
    second_release.run_dev("kill", *PAIR_NODES)
    return namespace_id


def test_grant_in_a_journal_of_the_second_release_stays(unstarted_cluster):
    cluster = unstarted_cluster
    namespace_id = load_cluster(cluster, FIRST_RELEASE, journal_grant_in_second_release)
    cluster.run_dev("up")
    assert connect_owner(cluster).write_sector(namespace_id, b"c") == SUCCESS
    assert has_grant(cluster)


def map_volume_to_nvme_host(released):
    released.start(settings={**SETTINGS, "checkpoint.interval": "200ms"})
    NvmeInitiator(released, "db1", released.create_volume("old"))


def test_only_volumes_from_after_the_upgrade_have_an_nguid(unstarted_cluster):
    """Linux removes a device whose identifiers change, or differ between its paths."""
    cluster = unstarted_cluster
    load_cluster(cluster, SECOND_RELEASE, map_volume_to_nvme_host)
    cluster.run_dev("up")
    initiator = NvmeInitiator(cluster, "db1", is_registered=True)
    cluster.wait_for_pools(mirror_state="in_sync")
    cluster.run("volume", "map", cluster.create_volume("new"), "db1")
    old_id, new_id = (get_namespace_id(cluster, name) for name in ("old", "new"))
    for _ in range(2):
        for controller in CONTROLLERS:
            path = initiator.connect_path(controller)
            assert path.read_namespace_nguid(old_id) == bytes(16)
            uuid = wait_until(lambda: path.read_namespace_uuid(new_id), "the mapping has arrived")
            assert path.read_namespace_nguid(new_id).hex() == uuid.replace("-", "")
        cluster.wait_for_pools(journal_used_bytes=0)
        cluster.stop()
        cluster.run_dev("up")
