"""Steps of an NVMe host that follows a move."""

import struct
from typing import Any

from harness.cluster import Cluster, JsonObject
from harness.nvme_initiator import NvmePath, wait_for_path
from harness.units import SECTOR_SIZE

ANA_LOG_PAGE = 0x0C


def get_subsystem(cluster: Cluster, pool: str) -> JsonObject:
    return next(entry for entry in cluster.run_json("nvme", "list")["subsystems"]
                if entry["pool"] == pool)


def connect_and_scan(address: str, subsystem_nqn: str, host_nqn: str, **options: Any) -> NvmePath:
    """Connect, read the ANA log and identify each namespace, as Linux does."""
    return scan_namespaces(wait_for_path(address, subsystem_nqn, host_nqn, **options))


def scan_namespaces(path: NvmePath) -> NvmePath:
    path.read_log_page(ANA_LOG_PAGE, 4096)
    for namespace_id in path.list_namespace_ids():
        path.identify_namespace(namespace_id)
    return path


def read_namespace_size(path: NvmePath, namespace_id: int) -> int:
    """Return NSZE in bytes, or 0 if the path refuses Identify or lacks the namespace."""
    page = path.identify_namespace(namespace_id)
    return int(struct.unpack_from("<Q", page)[0]) * SECTOR_SIZE if page else 0
