import dataclasses
import json
from typing import Any

from harness.cluster import Cluster


def register_host(cluster: Cluster, name: str, *volumes: str) -> Cluster:
    """Map volumes to a new host, and return a view whose commands use its host file."""
    host_file = cluster.directory.parent / f"{name}.toml"
    cluster.run("host", "create", name, "--output", host_file)
    for volume in volumes:
        cluster.run("volume", "map", volume, name)
    return dataclasses.replace(cluster, host_file=host_file)


def read_audit_records(cluster: Cluster, node: str) -> list[Any]:
    lines = (cluster.directory / node / "audit.log").read_text().split("\n")
    return [json.loads(line) for line in lines[:-1]]
