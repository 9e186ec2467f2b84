"""Clusters that earlier releases have written, from archives that replace those releases' programs.

A recipe is a function that starts a cluster of an earlier release, changes it, and returns whatever
its test must know, as a JSON value. scripts/record_clusters.sh runs the recipes whose archives are
missing. The credentials in an archive protect nothing else.
"""

import contextlib
import dataclasses
import fcntl
import json
import os
import re
import shutil
import subprocess
import tempfile
import uuid
from pathlib import Path
from typing import Any, Callable, Mapping, Optional

from harness.cluster import REPOSITORY_ROOT, Cluster
from harness.machines import make_machine
from harness.releases import STORED_RELEASES, build_release, make_release_view
from harness.units import BLOCK_SIZE

ARCHIVE_DIRECTORY = REPOSITORY_ROOT / "tests" / "compatibility" / "clusters"
STATE_FILE = "recipe.json"
IS_RECORDING = "PAIRSTORE_RECORD_CLUSTERS" in os.environ


class RecordedCluster(Cluster):
    """By default without encryption, so that the archive is small."""

    def start(self, *arguments: object, settings: Optional[Mapping[str, object]] = None,
              **sizes: str) -> Cluster:
        return super().start(*arguments, **sizes,
                             settings={"encryption.enabled": False, **(settings or {})})


def make_pattern(label: object, size: int) -> bytes:
    """Return size bytes that compress well, and in which all blocks differ."""
    blocks = (f"{label}/{index};".encode().ljust(32) * (BLOCK_SIZE // 32)
              for index in range(-(-size // BLOCK_SIZE)))
    return b"".join(block[:BLOCK_SIZE] for block in blocks)[:size]


def make_stored_machine(view: Cluster, host_name: str) -> Cluster:
    """Return a view on a machine whose IDs are the same in a recipe and in its test."""
    machine = make_machine(view, host_name, boot_id=uuid.uuid5(uuid.NAMESPACE_DNS, host_name))
    return view.with_prefix([*view.command_prefix, *machine.command_prefix])


def load_cluster(cluster: Cluster, release: str, recipe: Callable[..., Any],
                 *arguments: object) -> Any:
    """Give the unstarted cluster the files that recipe(released, *arguments) leaves.

    Return the recipe's result. All nodes are stopped, and cluster then runs its commands in the
    boot that wrote the journals. Releases that are not in STORED_RELEASES run the recipe now.
    """
    if release not in STORED_RELEASES:
        return json.loads(json.dumps(_run_recipe(make_release_view(cluster, release), recipe,
                                                 arguments)))
    name = "-".join(map(str, (recipe.__name__, *arguments, release)))
    archive_path = ARCHIVE_DIRECTORY / f"{name}.tar.xz"
    if IS_RECORDING:
        with open(Path(tempfile.gettempdir()) / f"pairstore-{name}.lock", "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not archive_path.exists():
                _record_archive(archive_path, cluster.base_port, release, recipe, arguments)
    assert archive_path.exists(), f"{archive_path} is missing; set PAIRSTORE_RECORD_CLUSTERS=1"

    directory = cluster.directory.parent
    cluster.directory.mkdir(parents=True, exist_ok=True)
    subprocess.run([*cluster.command_prefix, "tar", "-xf", archive_path, "-C", directory],
                   check=True)
    state = json.loads((directory / STATE_FILE).read_text())
    if cluster.base_port is not None:
        _shift_ports(directory, cluster.base_port - state["base_port"])
    cluster.command_prefix = make_stored_machine(cluster, "nodes").command_prefix
    return state["result"]


def _run_recipe(released: Cluster, recipe: Callable[..., Any],
                arguments: tuple[object, ...]) -> Any:
    with dataclasses.replace(released, resources=contextlib.ExitStack()) as view:
        return recipe(view, *arguments)


def _record_archive(archive_path: Path, base_port: Optional[int], release: str,
                    recipe: Callable[..., Any], arguments: tuple[object, ...]) -> None:
    with tempfile.TemporaryDirectory(prefix="pairstore-") as name:
        directory = Path(name)
        released = RecordedCluster(directory / "cluster", base_port,
                                   build_release(release) / "pairstore")
        released.directory.mkdir()
        result = _run_recipe(make_stored_machine(released, "nodes"), recipe, arguments)
        (directory / STATE_FILE).write_text(json.dumps({"base_port": base_port, "result": result}))
        for path in directory.glob("cluster/*"):
            if path.name in ("certificates", "log", "run"):  # `dev up` creates them again.
                shutil.rmtree(path)
        names = ["cluster", STATE_FILE, *(path.name for path in directory.glob("*.toml"))]
        subprocess.run(["tar", "--create", "--sparse", "--hole-detection=raw", "--sort=name",
                        "--use-compress-program", "xz -9", "--file", archive_path, "-C", directory,
                        *names], check=True)


def _shift_ports(directory: Path, offset: int) -> None:
    for path in (*directory.glob("*.toml"), *directory.glob("cluster/*.toml")):
        path.write_text(re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda match: str(int(match[0]) + offset),
                               path.read_text()))
