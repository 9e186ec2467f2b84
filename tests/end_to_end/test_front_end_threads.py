"""Hosts of each protocol on front-end threads through a takeover and a giveback."""

import pytest

from harness.cluster import CONTROLLERS, STALL_TOLERANT_SETTINGS
from harness.iscsi_initiator import Session, create_iscsi_host, make_block_cdb
from harness.nvme_initiator import (READ, SECTOR_SIZE, SUCCESS, NvmeInitiator, NvmePath,
                                    get_namespace_id)

QUEUE_DEPTH = 32
SCSI_WRITE_OPCODE = 0x8A
# A write with immediate data, and one that needs R2Ts and several requests.
ISCSI_WRITE_SIZES = (8 << 10, 1 << 20)
FORCED_THREAD_SETTINGS = {
    **STALL_TOLERANT_SETTINGS,
    "threads.mode": "always",
    "journal.sync": "true",
    "checkpoint.interval": "100ms",
    "giveback.automatic": False,
}


def verify_writes(path: NvmePath, namespace_id: int, values: range) -> None:
    for value in values:
        assert path.write_sector(namespace_id, bytes([value])) == SUCCESS
        command_ids = [path.submit_block_command(READ, namespace_id) for _ in range(QUEUE_DEPTH)]
        for command_id in command_ids:
            assert path.wait_for_response(command_id).data == bytes([value]) * SECTOR_SIZE


@pytest.mark.cluster_settings(FORCED_THREAD_SETTINGS)
def test_front_end_threads_through_a_takeover_and_a_giveback(cluster, workload):
    owner, partner = CONTROLLERS
    initiator = NvmeInitiator(cluster, "db1", cluster.create_volume("nvme"))
    namespace_id = get_namespace_id(cluster, "nvme")
    owner_path, partner_path = (initiator.connect_path(name) for name in CONTROLLERS)
    verify_writes(owner_path, namespace_id, range(1, 21))

    cluster.run_dev("kill", owner)
    workload.wait_for_progress()
    cluster.wait_for_pools(owner, state="online", current_owner=partner)
    assert partner_path.read_sector(namespace_id).data == bytes([20]) * SECTOR_SIZE
    verify_writes(partner_path, namespace_id, range(21, 41))

    cluster.run_dev("start", owner)
    owner_path = initiator.connect_path(owner)
    cluster.run("giveback", owner)
    assert owner_path.read_sector(namespace_id).data == bytes([40]) * SECTOR_SIZE
    verify_writes(owner_path, namespace_id, range(41, 61))
    workload.verify_contents()


def verify_iscsi_writes(session: Session, lun: int, first_value: int) -> None:
    for size in ISCSI_WRITE_SIZES:
        count = size // SECTOR_SIZE
        contents = {index * count: bytes([first_value + index]) * size for index in range(8)}
        futures = [session.submit(lun, make_block_cdb(SCSI_WRITE_OPCODE, sector, count), data)
                   for sector, data in contents.items()]
        assert [future.result(timeout=60).status for future in futures] == [0] * len(futures)
        for sector, data in contents.items():
            assert session.read(lun, sector, count).data == data


@pytest.mark.cluster_settings(FORCED_THREAD_SETTINGS)
def test_front_end_threads_serve_iscsi_through_a_takeover(cluster):
    owner, partner = CONTROLLERS
    host = create_iscsi_host(cluster, "db1")
    cluster.run("volume", "map", cluster.create_volume("iscsi"), "db1")
    lun = host.find_lun("iscsi")
    owner_session, partner_session = (host.log_in(index) for index in range(len(CONTROLLERS)))
    assert owner_session.read(lun, 0).data == bytes(SECTOR_SIZE)
    verify_iscsi_writes(owner_session, lun, first_value=1)

    cluster.run_dev("kill", owner)
    cluster.wait_for_pools(owner, state="online", current_owner=partner)
    assert partner_session.read(lun, 0).data == bytes([1]) * SECTOR_SIZE
    verify_iscsi_writes(partner_session, lun, first_value=11)
    partner_session.log_out()
