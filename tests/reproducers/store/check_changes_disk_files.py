"""`check`, with stopped controllers, changes nothing.

With the cluster stopped and one data disk file absent, `check` writes a new reservation into the
label of every disk file of the pool, and creates and labels an empty file in place of the absent
one.

--control does not run `check`.
"""
import glob
import hashlib
import os
import sys

from harness.attachment import Attachment
from harness.cluster import POOL
from harness.pool_disks import get_disk_path, start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import run_script
from harness.units import MIB


def get_fingerprints(cluster):
    fingerprints = {}
    for path in glob.glob(f"{cluster.directory}/pair0-shelf*/*.disk"):
        with open(path, "rb") as file:
            fingerprints[path] = hashlib.sha256(file.read()).digest()
    return fingerprints


def main():
    with start_store_cluster("16M", "4M") as cluster:
        cluster.create_volume("database", "1M")
        with Attachment(cluster, "database") as handle:
            handle.pwrite(os.urandom(MIB), 0)
        wait_for_next_checkpoint(cluster)
        cluster.run_dev("down")
        os.rename(get_disk_path(cluster, 0, 0), f"{cluster.directory}/original")
        before = get_fingerprints(cluster)
        if "--control" not in sys.argv:
            cluster.run("check", POOL, expected_status=None)
        after = get_fingerprints(cluster)
        if after == before:
            print("no disk file has changed")
            return 0
        changed_count = sum(after[path] != fingerprint for path, fingerprint in before.items())
        print(
            f"BUG: check changed {changed_count} disk files and created {len(after) - len(before)}"
        )
        return 1


run_script(main)
