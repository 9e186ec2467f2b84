from pathlib import Path

from harness.cluster import Cluster, JsonObject
from harness.waiting import wait_until


def is_redundant(status: JsonObject) -> bool:
    return (all(node["state"] == node["link"] == node["watchdog"] == "up"
                for node in status["controllers"])
            and all(shelf["state"] == "up" for shelf in status["shelves"])
            and all(pool["state"] == "online" and pool["mirror_state"] == "in_sync"
                    and pool["takeover_possible"] and not pool["handover_veto"]
                    and pool["degraded_bytes"] == 0 for pool in status["pools"]))


def wait_for_redundancy(cluster: Cluster) -> None:
    """Wait until the cluster can survive any single failure."""
    wait_until(lambda: is_redundant(cluster.get_status()), "the cluster is fully redundant")


def get_faults_path(cluster: Cluster, shelf: str) -> Path:
    """The file exists if mount_faulty_shelves() has mounted shelf."""
    return cluster.directory.parent / f"{shelf}.faults"


def are_all_disks_online(cluster: Cluster) -> bool:
    """The state `slow` is correct for an online disk of mount_faulty_shelves(), because its file
    system in Python is several times slower than the other shelves'."""
    disks = cluster.list_disks()
    return bool(disks) and all(
        disk["state"] == "online"
        or (disk["state"] == "slow" and get_faults_path(cluster, disk["shelf"]).exists())
        for disk in disks)


def is_repaired(cluster: Cluster) -> bool:
    return is_redundant(cluster.get_status()) and are_all_disks_online(cluster)


def wait_for_repair(cluster: Cluster) -> None:
    wait_until(lambda: is_repaired(cluster), "the cluster is redundant and every disk is online")
