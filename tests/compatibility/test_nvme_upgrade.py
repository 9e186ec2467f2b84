"""NVMe hosts of a pair that release 0.1.0 has set up."""

import dataclasses

import pytest

from harness.cluster import CONTROLLERS, WATCHDOGS
from harness.nvme_initiator import SECTOR_SIZE, SUCCESS, NvmeInitiator, get_namespace_id
from harness.releases import build_release


@pytest.mark.parametrize("is_crash", [False, True], ids=["clean-stop", "dirty-journals"])
def test_host_keeps_its_names_and_its_shared_volume(unstarted_cluster, is_crash):
    cluster = unstarted_cluster
    released = dataclasses.replace(cluster, binary=build_release("0.1.0") / "pairstore")
    released.start(settings={"giveback.automatic": False, "checkpoint.interval": "1h"})
    volumes = [released.create_volume(name) for name in ("shared", "private")]
    initiator = NvmeInitiator(released, "db1", *volumes)
    released.run("volume", "share", "shared")
    namespace_id = get_namespace_id(released, "shared")
    path = initiator.connect_path("pair0-a")
    uuid = path.read_namespace_uuid(namespace_id)
    assert path.write_sector(namespace_id, b"a") == SUCCESS

    if is_crash:
        released.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
    released.stop()
    cluster.run_dev("up")

    path = initiator.connect_path(cluster.get_pools("pair0-a")[0]["current_owner"])
    assert path.read_namespace_uuid(namespace_id) == uuid
    assert path.read_sector(namespace_id).data == b"a" * SECTOR_SIZE
    assert path.write_sector(namespace_id, b"b") == SUCCESS
    assert cluster.run_json("volume", "show", "shared")["hosts"][0]["allow_duplicate_writes"]
    refusal = cluster.run("volume", "share", "private", expected_status=1)
    assert "--allow-duplicate-writes" in refusal.stderr
