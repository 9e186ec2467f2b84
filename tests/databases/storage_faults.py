"""Faults of the owner of a volume on pair0-a. Each ends with the pair redundant and at home."""

from typing import Callable

from harness.cluster import SHELVES, Cluster
from harness.redundancy import wait_for_redundancy

OWNER, PARTNER = "pair0-a", "pair0-b"
WaitForProgress = Callable[[], None]


def give_back_pool(cluster: Cluster, wait_for_progress: WaitForProgress) -> None:
    cluster.run_dev("up")
    wait_for_redundancy(cluster)
    cluster.run("giveback", OWNER)
    wait_for_progress()


def crash_owner(cluster: Cluster, wait_for_progress: WaitForProgress) -> None:
    cluster.run_dev("kill", OWNER)
    cluster.wait_for_pools(current_owner=PARTNER)
    wait_for_progress()
    give_back_pool(cluster, wait_for_progress)


def hang_owner(cluster: Cluster, wait_for_progress: WaitForProgress) -> None:
    cluster.run_dev("pause", OWNER)
    cluster.wait_for_pools(current_owner=PARTNER)
    wait_for_progress()
    cluster.run_dev("resume", OWNER, expected_status=None)  # Its watchdog may have reset it.
    give_back_pool(cluster, wait_for_progress)


def crash_owner_without_a_shelf(cluster: Cluster, wait_for_progress: WaitForProgress) -> None:
    cluster.run_dev("kill", SHELVES[1])
    wait_for_progress()
    crash_owner(cluster, wait_for_progress)


def inject_all_faults(cluster: Cluster, wait_for_progress: WaitForProgress) -> None:
    wait_for_progress()
    for inject_fault in (crash_owner, hang_owner, crash_owner_without_a_shelf):
        inject_fault(cluster, wait_for_progress)
