"""Runs the backup script of the documentation."""

import os
import subprocess
from pathlib import Path
from typing import Optional

from harness.cluster import COMMAND_TIMEOUT_SECONDS, REPOSITORY_ROOT, Cluster


def back_up_snapshot(cluster: Cluster, snapshot: str, output_directory: Path,
                     base: Optional[str] = None) -> Path:
    """Return the path of the image, which is incremental if base names an earlier snapshot."""
    environment = {**os.environ, "PAIRSTORE": str(cluster.binary),
                   "PAIRSTORE_CONFIG": str(cluster.config_path)}
    script_path = REPOSITORY_ROOT / "examples" / "back_up_snapshot.sh"
    subprocess.run([*cluster.command_prefix, str(script_path), snapshot, str(output_directory),
                    *([base] if base else [])],
                   env=environment, check=True, timeout=COMMAND_TIMEOUT_SECONDS)
    return output_directory / f"{snapshot}.qcow2"
