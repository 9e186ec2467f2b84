"""The programs of earlier releases."""

import subprocess
from pathlib import Path

from harness.cluster import REPOSITORY_ROOT


def build_release(version: str) -> Path:
    """Return the directory with that release's programs. The first call builds them."""
    subprocess.run([REPOSITORY_ROOT / "scripts" / "build_release.sh", version], check=True)
    return REPOSITORY_ROOT / "build" / "releases" / version / "build"
