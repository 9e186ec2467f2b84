from harness.cluster import Cluster
from harness.waiting import wait_until

POOL = "pair0-a-pool0"


def get_path_states(cluster: Cluster) -> dict[str, list[str]]:
    """Return each host's path states to pair0-a and pair0-b for POOL, by host name."""
    return {host["name"]: [path["state"] for path in host["paths"]]
            for host in cluster.run_json("host", "paths")["hosts"] if host["pool"] == POOL}


def wait_for_path_states(cluster: Cluster, **expected: list[str]) -> None:
    wait_until(lambda: get_path_states(cluster) == expected, f"the paths are {expected}")
