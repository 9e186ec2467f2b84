"""Restoring the original files of a shelf that started empty loses nothing.

Both disks of shelf 0 fail every read, and are `unreadable`. Shelf 1 then starts without its data
disk files. The owner counts the unreadable disks as intact, so it invalidates shelf 1 instead of
waiting for the originals. Those are restored, so four unchanged columns are readable. After a
takeover, hosts get I/O errors. Release b565d36 reads everything.

--control leaves shelf 1's files in place.
"""
import os
import sys
import time

import nbd

from harness.attachment import Attachment
from harness.failing_data_disks import mount_failing_disks
from harness.pool_disks import get_disk_path, start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import SetupError, run_script
from harness.units import KIB, MIB

VOLUME_SIZE = 8 * MIB
READ_SIZE = 256 * KIB


def list_read_failures(handle, contents):
    failures = []
    for offset in range(0, VOLUME_SIZE, READ_SIZE):
        buffer = nbd.Buffer(READ_SIZE)
        cookie = handle.aio_pread(buffer, offset)
        deadline = time.monotonic() + 10
        try:
            while not handle.aio_command_completed(cookie):
                if time.monotonic() > deadline:
                    return [*failures, "timeout"]
                handle.poll(100)
            if not contents.startswith(buffer.to_bytearray(), offset):
                failures.append("wrong data")
        except nbd.Error as error:
            failures.append(error.errno)
    return failures


def restart_shelf(cluster, source_suffix, destination_suffix):
    cluster.run_dev("kill", "pair0-shelf1")
    for disk_index in range(0 if "--control" in sys.argv else 2):
        path = get_disk_path(cluster, 1, disk_index)
        os.rename(path + source_suffix, path + destination_suffix)
    cluster.run_dev("start", "pair0-shelf1")
    time.sleep(5)


def main():
    with start_store_cluster("64M", "16M", {"store.read_cache_size": "0"}) as cluster:
        mount_failing_disks(cluster)
        cluster.create_volume("records", "8M")
        handle = Attachment(cluster, "records").handle
        contents = os.urandom(VOLUME_SIZE)
        handle.pwrite(contents, 0)
        wait_for_next_checkpoint(cluster)
        for disk_index in range(2):
            open(f"{cluster.directory}/backing/0-{disk_index}.read", "w").close()
        if list_read_failures(handle, contents):
            raise SetupError("reads fail before shelf 1 restarts")
        restart_shelf(cluster, "", ".original")
        restart_shelf(cluster, ".original", "")
        print(f"before the takeover, {len(list_read_failures(handle, contents))} reads fail")
        cluster.run("takeover", "pair0-a")
        failures = list_read_failures(handle, contents)
        print(f"after it, {len(failures)} of 32 reads fail {sorted(set(failures))}")
        return 1 if failures else 0


run_script(main)
