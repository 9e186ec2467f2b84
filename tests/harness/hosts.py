import dataclasses
import json
from typing import Any

from harness.cluster import Cluster


def get_host_view(cluster: Cluster, name: str) -> Cluster:
    """Return a view whose commands use the host file that register_host() writes."""
    return dataclasses.replace(cluster, host_file=cluster.directory.parent / f"{name}.toml")


def register_host(cluster: Cluster, name: str, *volumes: str) -> Cluster:
    """Map volumes to a new host, and return a view whose commands use its host file."""
    view = get_host_view(cluster, name)
    cluster.run("host", "create", name, "--output", view.host_file)
    for volume in volumes:
        cluster.run("volume", "map", volume, name)
    return view


def register_sharing_host(cluster: Cluster, name: str, *volumes: str) -> Cluster:
    """Like register_host(), with --allow-duplicate-writes in each mapping."""
    host = register_host(cluster, name)
    for volume in volumes:
        cluster.run("volume", "map", volume, name, "--allow-duplicate-writes")
    return host


def read_audit_records(cluster: Cluster, node: str) -> list[Any]:
    lines = (cluster.directory / node / "audit.log").read_text().split("\n")
    return [json.loads(line) for line in lines[:-1]]
