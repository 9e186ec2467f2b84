"""The programs of earlier releases. CI builds only BUILT_RELEASES; see stored_clusters.py."""

import dataclasses
import functools
import subprocess
from pathlib import Path

from harness.cluster import REPOSITORY_ROOT, Cluster

FIRST_RELEASE = "0.1.0"
SECOND_RELEASE = "f8caeae"
THIRD_RELEASE = "b565d36"
PREVIOUS_RELEASE = "6cec25df"  # The last one below feature level 5.
LATEST_RELEASE = "0.2.0"
BUILT_RELEASES = (PREVIOUS_RELEASE, LATEST_RELEASE)
STORED_RELEASES = (FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE)
RELEASES = (*STORED_RELEASES, *BUILT_RELEASES)


@functools.cache
def build_release(version: str = PREVIOUS_RELEASE) -> Path:
    """Return the directory with that release's programs. The first call builds them."""
    output = subprocess.check_output([REPOSITORY_ROOT / "scripts" / "build_release.sh", version],
                                     text=True)
    return Path(output.splitlines()[-1])


def get_release(view: Cluster) -> str:
    """Return the release whose program view runs."""
    return view.binary.parents[1].name


def make_release_view(cluster: Cluster, version: str = PREVIOUS_RELEASE) -> Cluster:
    """Return a view of cluster that runs the program of that release."""
    return dataclasses.replace(cluster, binary=build_release(version) / "pairstore")
