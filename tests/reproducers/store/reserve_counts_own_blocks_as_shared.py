"""`volume reserve` needs the volume's size, less the blocks that only it holds (docs/space.md).

A 64M pool holds a fully written 24M volume and its clone, which has overwritten every block. They
share nothing, so reserving the original needs no space. The command is refused, also when it is
repeated, because "this would reserve 24M more": only reserved volumes have their sharing measured.

--control creates an independent volume instead of the clone.
"""
import os
import sys
import time

from harness.attachment import Attachment
from harness.pool_disks import start_store_cluster
from harness.reproducer import run_script
from harness.units import MIB

VOLUME_SIZE = 24 * MIB


def fill_blocks(cluster, name):
    with Attachment(cluster, name) as handle:
        for offset in range(0, VOLUME_SIZE, MIB):
            handle.pwrite(os.urandom(MIB), offset)


def main():
    with start_store_cluster("64M", "16M") as cluster:
        cluster.create_volume("database", VOLUME_SIZE)
        fill_blocks(cluster, "database")
        if "--control" in sys.argv:
            cluster.create_volume("copy", VOLUME_SIZE)
        else:
            cluster.run("volume", "clone", "copy", "--from", "database")
        fill_blocks(cluster, "copy")
        cluster.wait_for_pool(used_bytes=2 * VOLUME_SIZE)
        for _ in range(8):
            result = cluster.run("volume", "reserve", "database", expected_status=None)
            if result.returncode == 0:
                print("the volume is reserved")
                return 0
            time.sleep(1)
        print(result.stderr.strip())
        return 1 if "would reserve" in result.stderr else 2


run_script(main)
