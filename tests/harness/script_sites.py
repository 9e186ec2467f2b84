"""Sites with fixed ports, and commands with printed results, for the scripts of reproducers."""

import contextlib
from pathlib import Path
from typing import Any

from harness.attachment import Attachment, read_bytes, write_bytes
from harness.cluster import STALL_TOLERANT_SETTINGS, Cluster, JsonObject, get_output
from harness.reproducer import Settings, enter_cluster
from harness.sites import connect_sites, wait_for_update

BASE_PORTS = {"east": 7600, "west": 8600}


def start_site(stack: contextlib.ExitStack, directory: Path, name: str = "east",
               settings: Settings = None, **options: Any) -> Cluster:
    """Return a running cluster in directory/name."""
    (directory / name).mkdir()
    return enter_cluster(stack, directory / name, "--base-port", BASE_PORTS[name],
                         settings={**STALL_TOLERANT_SETTINGS, **(settings or {})},
                         **{"pool_size": "64M", **options})


def start_sites(stack: contextlib.ExitStack, directory: Path, **options: Any
                ) -> tuple[Cluster, Cluster]:
    """Return the clusters east and west, with credentials for both directions."""
    east, west = (start_site(stack, directory, name, **options) for name in BASE_PORTS)
    connect_sites(east, "east", west, "west")
    connect_sites(west, "west", east, "east")
    return east, west


def start_replication(east: Cluster, west: Cluster, *volumes: str, name: str = "records") -> None:
    """Create a replication from east to west, and wait for its first recovery point."""
    options = [word for volume in volumes for word in ("--volume", volume)]
    east.run("replication", "create", name, *options, "--to", "west", "--every", "1s")
    wait_for_update(west, name)


def try_command(cluster: Cluster, *arguments: object) -> bool:
    """Run a command, print its result, and return whether its exit status is 0."""
    result = cluster.run(*arguments, expected_status=None)
    print(f"$ pairstore {' '.join(map(str, arguments))} -> exit status {result.returncode}")
    if output := get_output(result):
        print("    " + output.replace("\n", "\n    "))
    return result.returncode == 0


def write_volume(cluster: Cluster, name: str, contents: bytes, offset: int = 0) -> None:
    with Attachment(cluster, name) as handle:
        write_bytes(handle, contents, offset)


def read_volume(cluster: Cluster, name: str, length: int) -> bytes:
    with Attachment(cluster, name, "--read-only") as handle:
        contents = read_bytes(handle, length)
    return contents


def list_volumes(cluster: Cluster, *options: object) -> list[JsonObject]:
    return list(cluster.run_json("volume", "list", *options)["volumes"])


def list_snapshots(cluster: Cluster, volume: str) -> list[JsonObject]:
    return [entry for entry in cluster.run_json("snapshot", "list")["snapshots"]
            if entry["volume"] == volume]


def delete_replication(east: Cluster, west: Cluster, name: str = "records") -> None:
    for site in (east, west):
        site.run("replication", "delete", name)
