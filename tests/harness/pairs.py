"""Changes to the pairs and managers of a running local cluster."""

import shutil
from typing import Sequence

from harness.cluster import SHELVES, Cluster


def start_second_manager(cluster: Cluster, port: int = 9500) -> None:
    with cluster.config_path.open("a") as config_file:
        config_file.write(f'\n[[managers]]\nname = "manager2"\naddress = "127.0.0.1:{port}"\n')
    cluster.run_dev("start", "manager2")


def list_pair_nodes(pair: str) -> list[str]:
    return [
        f"{pair}-{node}"
        for node in ("a-watchdog", "b-watchdog", "a", "b", "shelf0", "shelf1", "shelf2")
    ]


def replace_pair_disks(cluster: Cluster, pair: str) -> None:
    """Restart the nodes of pair with empty directories."""
    nodes = list_pair_nodes(pair)
    cluster.run_dev("kill", *nodes[:2])
    cluster.run_dev("kill", *nodes[2:])
    for node in nodes[2:]:
        shutil.rmtree(cluster.directory / node)
    cluster.run_dev("start", *reversed(nodes))


def delete_pair_from_cluster_file(cluster: Cluster, pair: str) -> None:
    tables = cluster.config_path.read_text().split("\n\n")
    replacement = cluster.directory / "cluster.new"
    replacement.write_text("\n\n".join(table for table in tables if f'name = "{pair}' not in table))
    replacement.rename(cluster.config_path)


def throttle_shelves(cluster: Cluster, rate: object, shelves: Sequence[str] = SHELVES) -> None:
    cluster.run_dev("throttle", *shelves, "--rate", rate)


def get_journal_fill(cluster: Cluster, pool_index: int = 0) -> float:
    pool = cluster.get_pools()[pool_index]
    return int(pool["journal_used_bytes"]) / max(1, int(pool["journal_size_bytes"]))
