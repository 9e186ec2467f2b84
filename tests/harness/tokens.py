"""Operators who have a token and the cluster file, but neither the secret nor the key file."""

import dataclasses
import shutil
from typing import Optional

from harness.cluster import Cluster

ROLES = ("read-only", "backup", "operator", "administrator")


def use_token(cluster: Cluster, token: str) -> Cluster:
    """Return a view whose commands use token, and a copy of the current cluster file."""
    directory = cluster.directory.parent / "workstation"
    directory.mkdir(exist_ok=True)
    shutil.copy(cluster.directory / "cluster.toml", directory)
    if (authority := cluster.directory / "certificates" / "ca.crt").exists():
        (directory / "certificates").mkdir(exist_ok=True)
        shutil.copy(authority, directory / "certificates")
    return dataclasses.replace(cluster, host_file=directory / "cluster.toml",
                               command_prefix=("env", f"PAIRSTORE_TOKEN={token}"))


def create_operator(creator: Cluster, name: str, role: Optional[str] = None,
                    *options: object) -> Cluster:
    """Return the view of a new token, whose role is by default its name."""
    result = creator.run("token", "create", name, "--role", role or name, *options)
    return use_token(creator, result.stdout.strip())


def get_token(view: Cluster) -> str:
    return view.command_prefix[-1].partition("=")[2]
