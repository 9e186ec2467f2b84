"""Commands that run as on another machine, in their own UTS and mount namespaces."""

import hashlib
import tempfile
import uuid
from pathlib import Path
from typing import Optional

from harness.cluster import Cluster


def make_machine_id(seed: str) -> str:
    return hashlib.sha256(seed.encode()).hexdigest()[:32]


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
