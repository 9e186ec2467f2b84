"""The undeletion of volumes that NVMe and iSCSI hosts use, and after an accepted data loss."""

import pytest

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.iscsi_clients import GOOD
from harness.iscsi_initiator import create_iscsi_host
from harness.journal_loss import roll_back_to_checkpoint
from harness.nvme_initiator import SECTOR_SIZE, SUCCESS, NvmeInitiator, get_namespace_id
from harness.waiting import wait_until

pytestmark = pytest.mark.cluster_settings(STALL_TOLERANT_SETTINGS)


def execute_without_attention(send_command):
    """Return the first response that is not a unit attention or busy."""
    return wait_until(lambda: None if (response := send_command()).is_retryable() else response,
                      "the target answers")


def test_nvme_host_finds_its_volume_again_and_keeps_its_claim(cluster):
    path = NvmeInitiator(cluster, "db1", cluster.create_volume("data")).connect_path("pair0-a")
    rival = NvmeInitiator(cluster, "db2", "data").connect_path("pair0-a")
    former_id = get_namespace_id(cluster, "data")
    uuid = path.read_namespace_uuid(former_id)
    assert path.write_sector(former_id, b"a") == SUCCESS
    cluster.run("volume", "delete", "data", "--force")
    assert path.write_sector(former_id, b"b") != SUCCESS

    cluster.run("volume", "undelete", "data")
    [namespace_id] = path.list_namespace_ids()
    assert path.read_namespace_uuid(namespace_id) == uuid
    assert path.write_sector(former_id, b"c") != SUCCESS
    assert rival.write_sector(namespace_id, b"d") != SUCCESS
    assert path.read_sector(namespace_id).data == b"a" * SECTOR_SIZE
    assert path.write_sector(namespace_id, b"e") == SUCCESS


def test_iscsi_host_finds_its_volume_under_a_new_lun(cluster):
    host = create_iscsi_host(cluster, "db1")
    cluster.run("volume", "map", cluster.create_volume("data"), "db1")
    former_lun = host.find_lun("data")
    session = host.log_in(0)

    def write_sector(lun, value):
        return execute_without_attention(lambda: session.write(lun, 0, value * SECTOR_SIZE)).status

    assert write_sector(former_lun, b"a") == GOOD
    cluster.run("volume", "delete", "data", "--force")
    assert write_sector(former_lun, b"b") != GOOD

    cluster.run("volume", "undelete", "data")
    lun = host.find_lun("data")
    assert write_sector(former_lun, b"c") != GOOD
    assert execute_without_attention(lambda: session.read(lun, 0)).data == b"a" * SECTOR_SIZE
    assert write_sector(lun, b"d") == GOOD


def test_host_must_be_mapped_again_after_an_accepted_data_loss(cluster):
    initiator = NvmeInitiator(cluster, "db1", cluster.create_volume("data"))
    path = initiator.connect_path("pair0-a")
    assert path.write_sector(get_namespace_id(cluster, "data"), b"a") == SUCCESS
    cluster.run("volume", "delete", "data", "--force")
    roll_back_to_checkpoint(cluster)

    cluster.run_dev("start", "pair0-a")
    cluster.run("takeover", "pair0-b", "--accept-data-loss")
    cluster.wait_for_pools(state="online")
    cluster.run("volume", "undelete", "data")
    path = initiator.connect_path(cluster.get_pool()["current_owner"])
    namespace_id = get_namespace_id(cluster, "data")
    # The lost records may have undeleted the volume, and the host may have cached what it wrote.
    assert path.read_sector(namespace_id).status != SUCCESS
    cluster.run("volume", "map", "data", "db1")
    assert path.read_sector(namespace_id).data == b"a" * SECTOR_SIZE
