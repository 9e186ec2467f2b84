"""The programs of earlier releases."""

import dataclasses
import functools
import subprocess
from pathlib import Path

import pytest

from harness.cluster import REPOSITORY_ROOT, Cluster

FIRST_RELEASE = "0.1.0"
PREVIOUS_RELEASE = "f8caeae"
THIRD_RELEASE = "b565d36"
RELEASES = (FIRST_RELEASE, PREVIOUS_RELEASE, THIRD_RELEASE)
ONLY_FIRST_RELEASE = pytest.mark.parametrize("release", [FIRST_RELEASE])
ONLY_PREVIOUS_RELEASE = pytest.mark.parametrize("release", [PREVIOUS_RELEASE])
BELOW_THIRD_RELEASE = pytest.mark.parametrize("release", [FIRST_RELEASE, PREVIOUS_RELEASE])
AFTER_FIRST_RELEASE = pytest.mark.parametrize("release", [PREVIOUS_RELEASE, THIRD_RELEASE])


@functools.cache
def build_release(version: str) -> Path:
    """Return the directory with that release's programs. The first call builds them."""
    subprocess.run([REPOSITORY_ROOT / "scripts" / "build_release.sh", version], check=True)
    return REPOSITORY_ROOT / "build" / "releases" / version / "build"


def make_release_view(cluster: Cluster, version: str) -> Cluster:
    """Return a view of cluster that runs the program of that release."""
    return dataclasses.replace(cluster, binary=build_release(version) / "pairstore")
