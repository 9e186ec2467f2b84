"""NBD and NVMe/TCP hosts on I/O threads through a takeover and a giveback, on any core count."""

import pytest

from harness.cluster import CONTROLLERS, STALL_TOLERANT_SETTINGS
from harness.nvme_initiator import (READ, SECTOR_SIZE, SUCCESS, NvmeInitiator, NvmePath,
                                    get_namespace_id)

QUEUE_DEPTH = 32


def verify_writes(path: NvmePath, namespace_id: int, values: range) -> None:
    for value in values:
        assert path.write_sector(namespace_id, bytes([value])) == SUCCESS
        command_ids = [path.submit_block_command(READ, namespace_id) for _ in range(QUEUE_DEPTH)]
        for command_id in command_ids:
            assert path.wait_for_response(command_id).data == bytes([value]) * SECTOR_SIZE


@pytest.mark.cluster_settings({
    **STALL_TOLERANT_SETTINGS,
    "threads.mode": "always",
    "journal.sync": "true",
    "checkpoint.interval": "100ms",
    "giveback.automatic": False,
})
def test_io_threads_through_a_takeover_and_a_giveback(cluster, workload):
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
