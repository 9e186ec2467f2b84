"""With sparse disks, writes that a shelf's full file system blocks resume once a volume is deleted.

The shelves' file systems fill while a host sends 4 KiB writes. Those fill the journal to its last
block, so the record of `volume delete` does not fit. The command times out, the shelves keep their
spare files, and the writes never resume.

--control sends 256 KiB writes, which leave room for the command.
"""
import os
import subprocess
import sys

from harness.attachment import Attachment, write_ranges
from harness.pool_disks import start_store_cluster
from harness.reproducer import SetupError, run_script
from harness.units import KIB, MIB


def mount_small_file_system(directory):
    os.rename(directory, directory + ".original")
    os.mkdir(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100M", "tmpfs", directory], check=True)
    subprocess.run(
        ["cp", "-a", "--sparse=always", directory + ".original/.", directory], check=True
    )


def run_case(cluster):
    data = os.urandom(256 * KIB)
    block = data if "--control" in sys.argv else data[:4096]
    cluster.create_volume("scratch", "64M")
    cluster.create_volume("database", "200M")
    with Attachment(cluster, "scratch") as handle:
        write_ranges(handle, ((offset, data) for offset in range(0, 64 * MIB, len(data))), 20)
    handle = Attachment(cluster, "database").handle
    write_ranges(handle, ((offset, block) for offset in range(0, 200 * MIB, len(block))), 8)
    if "No space left" not in cluster.get_pool()["checkpoint_obstacle"]:
        raise SetupError("the file systems are not full")
    result = cluster.run("volume", "delete", "scratch", expected_status=None)
    write_count, is_complete = write_ranges(handle, [(0, data)] * 8, 20)
    if is_complete:
        print("the writes resumed after the deletion")
        return 0
    print(
        f"BUG: the writes stay blocked; volume delete exits with {result.returncode}: "
        f"{result.stderr.strip()}"
    )
    return 1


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
