"""A controller of release 0.1.0 is upgraded without loss of redundancy.

Its partner takes both pools, and it is stopped, upgraded and started with its own journal. The
partner's mailbox record no longer lists that journal, so the controller copies it to
journal.unidentified.1. Its file system has no room for a second journal, so it refuses each resync,
and the mirrors stay stale.

--control gives the file system room for the copy.
--restart-partner makes the partner write and restart while the controller is stopped.
"""
import os
import shutil
import subprocess
import sys

import store_support
from store_support import MIB, Cluster, run_script, wait_until

from harness.releases import build_release

FILE_SYSTEM_SIZE = "64M" if "--control" in sys.argv else "20M"
NODES = ("pair0-a-watchdog", "pair0-a")
PARTNER_NODES = ("pair0-b-watchdog", "pair0-b")


def main():
    new_binary = store_support.BINARY
    store_support.BINARY = str(build_release("0.1.0") / "pairstore")
    cluster = Cluster("32M", "16M")
    cluster.options = ["--pool-size", "32M", "--journal-size", "16M"]
    with cluster:
        cluster.create_volume("database", "4M")
        with cluster.attach("database") as handle:
            handle.pwrite(os.urandom(MIB), 0)
        cluster.run("takeover", "pair0-a")
        cluster.run_dev("kill", *NODES)
        cluster.wait_for_pool(mirror_state="stale")
        if "--restart-partner" in sys.argv:
            with cluster.attach("database") as handle:
                handle.pwrite(os.urandom(MIB), 0)
            cluster.wait_for_checkpoint()
            cluster.run_dev("kill", *PARTNER_NODES)
            cluster.run_dev("start", *PARTNER_NODES)
            cluster.wait_for_pool(state="online")
        directory = f"{cluster.directory}/pair0-a"
        os.rename(directory, f"{directory}.saved")
        os.mkdir(directory)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={FILE_SYSTEM_SIZE}", "tmpfs", directory],
            check=True,
        )
        try:
            shutil.copy(f"{directory}.saved/journal", directory)
            store_support.BINARY = new_binary
            cluster.run_dev("start", *NODES)

            def is_copy_refused():
                return "cannot be copied" in cluster.run("status").stdout

            def are_mirrors_in_sync():
                pools = cluster.run_json("status")["pools"]
                return all(pool["mirror_state"] == "in_sync" for pool in pools)

            wait_until(lambda: is_copy_refused() or are_mirrors_in_sync(), "a resync or a refusal")
            print(cluster.run("status").stdout, os.listdir(directory))
            return 1 if is_copy_refused() else 0
        finally:
            subprocess.run(["umount", "--lazy", directory])
            for name in os.listdir(f"{directory}.saved"):
                os.rename(f"{directory}.saved/{name}", f"{directory}/{name}")


run_script(main)
