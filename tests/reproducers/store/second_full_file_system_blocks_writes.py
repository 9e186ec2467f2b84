# Known issue: shows in some runs.
# Extended: it takes over 40 s.
"""With sparse disks, writes that a shelf's full file system blocks resume once a volume is deleted.

That holds only once. The shelves give up their spare files at the first deletion, and cannot
allocate them again, because disk files never shrink. When the file systems fill a second time, a
deletion succeeds and the writes of every volume stay blocked.

--control stops after the first deletion.
"""
import os
import subprocess
import sys

from harness.attachment import Attachment, write_ranges
from harness.pool_disks import start_store_cluster
from harness.reproducer import SetupError, run_script
from harness.units import KIB, MIB

DATA = os.urandom(256 * KIB)


def mount_small_file_system(directory):
    os.rename(directory, directory + ".original")
    os.mkdir(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100M", "tmpfs", directory], check=True)
    subprocess.run(
        ["cp", "-a", "--sparse=always", directory + ".original/.", directory], check=True
    )


def fill_file_systems(cluster, handle):
    write_ranges(handle, ((offset, DATA) for offset in range(0, 400 * MIB, len(DATA))), 5)
    if "No space left" not in cluster.get_pool()["checkpoint_obstacle"]:
        raise SetupError("the file systems are not full")


def run_case(cluster):
    scratch_volumes = ["scratch1", "scratch2"]
    for name in scratch_volumes:
        cluster.create_volume(name, "48M")
        with Attachment(cluster, name) as handle:
            write_ranges(handle, ((offset, DATA) for offset in range(0, 48 * MIB, len(DATA))), 20)
    cluster.create_volume("database", "400M")
    handle = Attachment(cluster, "database").handle
    for name in scratch_volumes[:1] if "--control" in sys.argv else scratch_volumes:
        fill_file_systems(cluster, handle)
        result = cluster.run("volume", "delete", name, expected_status=None)
        if not write_ranges(handle, [(0, DATA)] * 8, 20)[1]:
            print(f"BUG: the writes stay blocked after `volume delete {name}`, which exited with"
                  f" {result.returncode}: {cluster.get_pool()['checkpoint_obstacle']}")
            return 1
    print("the writes resumed after each deletion")
    return 0


def main():
    with start_store_cluster("1G", "16M", {"journal.sync": "true"}) as cluster:
        directories = [f"{cluster.directory}/pair0-shelf{index}" for index in range(3)]
        cluster.run_dev("down")
        try:
            for directory in directories:
                mount_small_file_system(directory)
            cluster.run_dev("up")
            return run_case(cluster)
        finally:
            cluster.run_dev("down", expected_status=None)
            subprocess.run(["umount", "--lazy", *directories])


run_script(main)
