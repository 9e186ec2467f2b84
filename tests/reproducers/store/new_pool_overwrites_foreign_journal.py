"""The journal of another installation is refused or copied before it is overwritten.

A new cluster has no manager, so its pools hold only their first records, which are equal in every
installation. One controller then starts with the journal of an installation of release 0.1.0.
It takes those records for proof that the journal is its own, and makes no journal.unidentified.1.
The resync and later writes overwrite the other installation's records.

--control creates a volume first, which appends a record with a random incarnation.
"""
import re
import shutil
import sys
from pathlib import Path

from harness.attachment import Attachment
from harness.pool_disks import start_store_cluster, wait_for_next_checkpoint
from harness.releases import FIRST_RELEASE
from harness.reproducer import make_cluster, run_script
from harness.stored_clusters import load_cluster, make_pattern
from harness.units import MIB

OWNER_NODES = ("pair0-a-watchdog", "pair0-a")
PARTNER_NODES = ("pair0-b-watchdog", "pair0-b")
HEADER_SIZE = 4096


def write_volume(cluster):
    cluster.create_volume("database", "4M")
    with Attachment(cluster, "database") as handle:
        handle.pwrite(make_pattern(cluster.binary, MIB), 0)


def write_journal(released):
    released.start(pool_size="32M", journal_size="16M")
    write_volume(released)
    released.run_dev("kill", *PARTNER_NODES, *OWNER_NODES)


def create_foreign_journal():
    """Return the contents of a journal of release 0.1.0 that holds writes."""
    with make_cluster() as cluster:
        load_cluster(cluster, FIRST_RELEASE, write_journal)
        return (cluster.directory / "pair0-b" / "journal").read_bytes()


def recreate_without_managers(cluster):
    cluster.run_dev("down")
    for path in Path(cluster.directory).glob("pair0-*"):
        shutil.rmtree(path)
    config_path = Path(cluster.config_path)
    config_path.write_text(
        re.sub(r"(?m)^\[\[(managers|etcd)\]\]\n(.+\n)*", "", config_path.read_text())
    )
    cluster.run_dev("up")


def main():
    foreign_journal = create_foreign_journal()
    # The first region is that of the pool of pair0-a.
    foreign_ring = foreign_journal[HEADER_SIZE:len(foreign_journal) // 2]
    with start_store_cluster("32M", "16M") as cluster:
        recreate_without_managers(cluster)
        cluster.wait_for_pool(mirror_state="in_sync")
        if "--control" in sys.argv:
            cluster.create_volume("control", "4M")
        wait_for_next_checkpoint(cluster)
        cluster.run_dev("kill", *PARTNER_NODES)
        cluster.wait_for_pool(mirror_state="stale")
        directory = Path(cluster.directory, "pair0-b")
        (directory / "journal").write_bytes(foreign_journal)
        cluster.run_dev("start", *PARTNER_NODES)
        cluster.wait_for_pool(mirror_state="in_sync")
        write_volume(cluster)
        paths = list(directory.glob("journal*"))
        is_kept = any(path.read_bytes().startswith(foreign_ring, HEADER_SIZE) for path in paths)
        print(f"foreign records are kept: {is_kept}; files: {[path.name for path in paths]}")
        return 0 if is_kept else 1


run_script(main)
