"""Commands that run as on another machine, in their own UTS and mount namespaces."""

import hashlib
import subprocess
import tempfile
import uuid
from pathlib import Path
from typing import Optional

from harness.cluster import Cluster

BOOT_ID_PATH = "/proc/sys/kernel/random/boot_id"


def make_machine_id(seed: str) -> str:
    return hashlib.sha256(seed.encode()).hexdigest()[:32]


def change_boot_id(cluster: Cluster) -> None:
    """Make later processes see a reboot. The caller must have a mount namespace of its own."""
    path = cluster.directory / "boot_id"
    path.write_text(f"{uuid.uuid4()}\n")
    subprocess.run(["mount", "--bind", path, BOOT_ID_PATH], check=True)
    cluster.resources.callback(subprocess.call, ["umount", BOOT_ID_PATH])


def make_machine(view: Cluster, host_name: str, machine_id: Optional[str] = None,
                 boot_id: Optional[uuid.UUID] = None) -> Cluster:
    """Return a view on a newly booted machine. By default, host_name determines its machine ID."""
    directory = Path(tempfile.mkdtemp(dir=view.directory.parent))
    (directory / "machine-id").write_text(f"{machine_id or make_machine_id(host_name)}\n")
    (directory / "boot_id").write_text(f"{boot_id or uuid.uuid4()}\n")
    script = ('hostname "$1"; '
              '[ ! -e /etc/machine-id ] || mount --bind "$2/machine-id" /etc/machine-id; '
              'mount --bind "$2/boot_id" /proc/sys/kernel/random/boot_id; shift 2; exec "$@"')
    return view.with_prefix(
        ["unshare", "--uts", "--mount", "sh", "-ec", script, "sh", host_name, str(directory)])
