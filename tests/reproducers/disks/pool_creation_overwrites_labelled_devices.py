#!/usr/bin/python3
"""`pool create` overwrites the devices of another installation's pool, and loses all of its data.

A second cluster has the same default names and the same `devices` patterns, and its own UUID,
secret and directories. It starts while the first is stopped. No command has --force or --recreate.
"""

import hashlib
import os

from harness.cluster import SHELVES, Cluster
from harness.disk_files import fill_volume
from harness.pool_disks import erase_pools
from harness.reproducer import IS_CONTROL, make_directory, run_script, start_with_sync
from harness.units import MIB


def configure_devices(cluster, device_directory):
    start_with_sync(cluster, pool_size="64M")
    erase_pools(cluster, 2)
    for shelf in SHELVES:
        cluster.edit_config(f'^name = "{shelf}"$',
                            f'\\g<0>\ndevices = ["{device_directory}/{shelf}-*"]')


def compute_digests(paths):
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in paths}


def run_case():
    with (make_directory() as directory, Cluster(directory / "first") as first,
          Cluster(directory / "second") as second):
        configure_devices(first, directory)
        for shelf in SHELVES:
            for index in range(4):
                (directory / f"{shelf}-{index}").touch()
                os.truncate(directory / f"{shelf}-{index}", 40 * MIB)
                first.run("disk", "format", shelf, directory / f"{shelf}-{index}")
        first.run_dev("up")
        fill_volume(first, first.create_volume("data", "8M"), os.urandom(8 * MIB))
        first.stop()
        digests = compute_digests(directory.glob("pair0-shelf*"))

        configure_devices(second, directory / "other" if IS_CONTROL else directory)
        second.run_dev("up", "--timeout", "5s", expected_status=None)
        second.stop()
        changed_count = len(compute_digests(digests).items() - digests.items())
        return changed_count > 0, f"{changed_count} of {len(digests)} devices have changed"


if __name__ == "__main__":
    run_script(run_case)
