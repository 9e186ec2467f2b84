# Extended: an unplanned takeover fails its set-up.
"""A shelf finds each disk by its label, and a replaced device stays replaced.

Shelves with block devices lose their directory, as when a system disk is replaced, and are
repaired. Later, without a takeover since the pool took its devices, a spare replaces one device in
each. All rebuilds finish, and `degraded_bytes` is 0. At the next start, each shelf uses the old,
outdated device again, and `disk devices` lists the current one as `replaced`, which docs/devices.md
says to remove or format. After a restart of three such shelves, the data is unreadable and hosts
wait without a limit. After that of one, the pool is degraded and rebuilds onto the device that had
failed.

Cause: DiskSet::install_spare() (src/shelf/server/disk_set_devices.cc) derives the installation
number from the mailbox disk's label and the epoch. After the loss of that label, it is no higher
than the replaced device's from the same epoch, which find_slot_device() therefore prefers.

--late-device keeps the directories. Instead, each shelf starts once while its new device is absent,
so the old one is rebuilt and becomes the pool's disk, as documented, but keeps its lower number.
--one-shelf does all this in one shelf only.
--control does neither.
"""
import os
import sys
import time
from pathlib import Path

from harness.attachment import Attachment, read_range, write_bytes
from harness.cluster import POOL, SHELVES, STALL_TOLERANT_SETTINGS, get_output
from harness.device_shelves import start_device_cluster
from harness.pool_disks import replace_shelf
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, SetupError, run_script
from harness.units import MIB

AFFECTED_SHELVES = SHELVES[:1] if "--one-shelf" in sys.argv else SHELVES
HAS_LATE_DEVICE = "--late-device" in sys.argv
VOLUME_SIZE = 32 * MIB
READ_TIMEOUT_SECONDS = 30


def list_used_devices(cluster):
    devices = cluster.run_json("disk", "devices")["devices"]
    return {device["path"] for device in devices if device["state"] == "in_use"}


def start_without_device(cluster, shelf, path):
    """Restart the shelf, and connect the device again once the pool is repaired."""
    absent_path = cluster.directory.parent / "absent.image"
    cluster.stop_node(shelf)
    path.rename(absent_path)
    cluster.run_dev("start", shelf)
    time.sleep(1)
    wait_for_repair(cluster)
    absent_path.rename(path)


def main():
    with start_device_cluster(3 * [(80, 80, 80)], "64M", STALL_TOLERANT_SETTINGS) as cluster:
        epoch = cluster.get_pool()["epoch"]
        handle = Attachment(cluster, cluster.create_volume("data", VOLUME_SIZE)).handle
        write_bytes(handle, os.urandom(VOLUME_SIZE))
        for index, shelf in enumerate(AFFECTED_SHELVES):
            if not IS_CONTROL and not HAS_LATE_DEVICE:
                replace_shelf(cluster, index)
            previous_devices = list_used_devices(cluster)
            for command in ("fail", "replace"):
                cluster.run("disk", command, f"{shelf}/{POOL}-data1")
            wait_for_repair(cluster)
            if not IS_CONTROL and HAS_LATE_DEVICE:
                (path,) = list_used_devices(cluster) - previous_devices
                start_without_device(cluster, shelf, Path(path))
        contents = os.urandom(VOLUME_SIZE)
        write_bytes(handle, contents)
        cluster.wait_for_checkpoint()
        wait_for_repair(cluster)
        if cluster.get_pool()["epoch"] != epoch:
            raise SetupError("an unplanned takeover has raised the epoch")
        current_devices = list_used_devices(cluster)

        for shelf in AFFECTED_SHELVES:
            cluster.stop_node(shelf)
        cluster.run_dev("start", *AFFECTED_SHELVES)
        time.sleep(4)
        outdated_count = len(list_used_devices(cluster) - current_devices)
        is_readable = read_range(handle, VOLUME_SIZE, 0, READ_TIMEOUT_SECONDS) == contents
        for command in (("disk", "devices"), ("disk", "list")):
            print(get_output(cluster.run(*command, expected_status=None)))
        return (outdated_count > 0 or not is_readable,
                f"{outdated_count} replaced devices are in use again; the data is readable within "
                f"{READ_TIMEOUT_SECONDS} s: {is_readable}")


run_script(main)
