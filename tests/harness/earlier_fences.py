"""A host with two storage networks, whose boots release b565d36 has fenced."""

import contextlib
import sys
from pathlib import Path
from typing import Optional, Sequence

from harness.cluster import Cluster
from harness.releases import THIRD_RELEASE
from harness.reproducer import make_cluster, start_with_sync
from harness.stored_clusters import load_cluster
from harness.volume_writers import ScriptedHost

PROTOCOL = "nvme" if "--nvme" in sys.argv else "iscsi"


def write_and_log_out(host: ScriptedHost, number: int, character: str, is_upgraded: bool = True,
                      partner_number: Optional[int] = None) -> None:
    """Write from the addresses that end in number."""
    paths = host.connect_two_networks(number, partner_number or number)
    assert paths[0].write_sector(character) == "ok"
    if is_upgraded:
        host.wait_for_partner_path()
    for path in paths:
        path.disconnect()


def write_from_boots(released: Cluster, protocol: str, pair_count: int, *numbers: int) -> None:
    """The last boot writes N, and the others 1."""
    start_with_sync(released, pair_count=pair_count, pool_size="128M",
                    settings={"giveback.automatic": "false"})
    host = ScriptedHost(released, protocol, "db1", released.create_volume("records"))
    for number in numbers:
        write_and_log_out(host, number, "N" if number == numbers[-1] else "1", is_upgraded=False)


def upgrade_after_boots(stack: contextlib.ExitStack, directory: Path, numbers: Sequence[int],
                        pair_count: int = 1) -> tuple[Cluster, ScriptedHost]:
    """Start this release on the cluster of write_from_boots()."""
    cluster = stack.enter_context(make_cluster(directory))
    load_cluster(cluster, THIRD_RELEASE, write_from_boots, PROTOCOL, pair_count, *numbers)
    cluster.run_dev("up")
    cluster.wait_for_pools(takeover_possible=True)
    return cluster, ScriptedHost(cluster, PROTOCOL, "db1", "records", is_registered=True)
