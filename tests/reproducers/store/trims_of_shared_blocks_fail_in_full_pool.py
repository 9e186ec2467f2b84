# Known issue: shows in every run.
"""Trims succeed in a full pool.

A volume with one block in each 256 KiB fills a pool, and clones of it are trimmed. Each trim stores
a hole entry for each block. Once the block map exceeds its allowance, further trims get ENOSPC.

--control deletes each clone after its trim.
"""
import os
import sys

import nbd

from harness.attachment import Attachment, write_ranges
from harness.pool_disks import start_store_cluster
from harness.reproducer import SetupError, run_script
from harness.units import KIB

BLOCK_COUNT = 2048
STRIDE = 256 * KIB
VOLUME_SIZE = BLOCK_COUNT * STRIDE
CLONE_COUNT = 60


def main():
    with start_store_cluster("8M", "8M") as cluster:
        cluster.create_volume("template", VOLUME_SIZE)
        data = os.urandom(4096)
        with Attachment(cluster, "template") as handle:
            writes = ((index * STRIDE, data) for index in range(BLOCK_COUNT))
            if not write_ranges(handle, writes, 60)[1]:
                raise SetupError("the template's writes did not complete")
        for index in range(CLONE_COUNT):
            name = f"clone{index}"
            cluster.run("volume", "clone", name, "--from", "template")
            with Attachment(cluster, name) as handle:
                try:
                    handle.trim(VOLUME_SIZE, 0)
                except nbd.Error as error:
                    print(f"the trim of {name} failed with {error.errno}")
                    return 1
            if "--control" in sys.argv:
                cluster.run("volume", "delete", name, "--force", "--purge")
        print(f"{CLONE_COUNT} trims succeeded")
        return 0


run_script(main)
