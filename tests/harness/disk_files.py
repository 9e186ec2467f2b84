"""Copies and comparisons of a local cluster's disk files and cluster file."""

import hashlib
import subprocess
from pathlib import Path
from typing import Any, Iterable

from harness.cluster import Cluster
from harness.gateway import Gateway
from harness.waiting import wait_until

CHUNK_SIZE = 2**20


def copy_file(source: Path, destination: Path) -> None:
    """Copy a sparse file with its mode. An existing destination is replaced, not overwritten."""
    subprocess.run(["cp", "-p", "--sparse=always", "--remove-destination", source, destination],
                   check=True)


def get_fingerprints(paths: Iterable[Path]) -> dict[Path, tuple[int, str]]:
    """Return a value for each file that changes with any write, even one of zeros into a hole."""
    return {path: (path.stat().st_mtime_ns, hashlib.sha256(path.read_bytes()).hexdigest())
            for path in paths}


def exchange_files(first: Path, second: Path) -> None:
    temporary = first.with_suffix(".exchanged")
    first.rename(temporary)
    second.rename(first)
    temporary.rename(second)


def exchange_tables(cluster: Cluster, header: str, first_index: int, second_index: int) -> None:
    """Exchange two of the cluster file's tables that start with header."""
    tables = cluster.config_path.read_text().strip().split("\n\n")
    indexes = [index for index, table in enumerate(tables) if table.startswith(header)]
    first, second = indexes[first_index], indexes[second_index]
    tables[first], tables[second] = tables[second], tables[first]
    cluster.config_path.write_text("\n\n".join(tables) + "\n")


def write_contents(handle: Any, contents: bytes) -> None:
    for offset in range(0, len(contents), CHUNK_SIZE):
        handle.pwrite(contents[offset:offset + CHUNK_SIZE], offset)


def has_contents(cluster: Cluster, volume: str, contents: bytes) -> bool:
    with Gateway(cluster, [volume]) as gateway:
        handle = gateway.connect(volume)
        return all(handle.pread(CHUNK_SIZE, offset) == contents[offset:offset + CHUNK_SIZE]
                   for offset in range(0, len(contents), CHUNK_SIZE))


def fill_volume(cluster: Cluster, volume: str, contents: bytes) -> None:
    """Write contents to a volume of pair0-a, and wait until a checkpoint has stored them."""
    with Gateway(cluster, [volume]) as gateway:
        write_contents(gateway.connect(volume), contents)
    # With journal.sync, the padding of the last block stays in the journal.
    wait_until(lambda: int(cluster.get_pools("pair0-a")[0]["journal_used_bytes"]) <= 4096,
               "the journal of pair0-a is checkpointed")
