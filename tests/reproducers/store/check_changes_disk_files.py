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

from store_support import MIB, POOL, Cluster, run_script


def get_fingerprints(cluster):
    fingerprints = {}
    for path in glob.glob(f"{cluster.directory}/pair0-shelf*/*.disk"):
        with open(path, "rb") as file:
            fingerprints[path] = hashlib.sha256(file.read()).digest()
    return fingerprints


def main():
    with Cluster("16M", "4M") as cluster:
        cluster.create_volume("database", "1M")
        with cluster.attach("database") as handle:
            handle.pwrite(os.urandom(MIB), 0)
        cluster.wait_for_checkpoint()
        cluster.run_dev("down")
        os.rename(cluster.get_disk_path(0, 0), f"{cluster.directory}/original")
        before = get_fingerprints(cluster)
        if "--control" not in sys.argv:
            cluster.run("check", POOL, check=False)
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
