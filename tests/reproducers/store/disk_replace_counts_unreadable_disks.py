"""`disk replace` is refused while data depends on the disk's original.

One disk is taken out with `disk fail`. Both disks of another shelf then fail every read, and
`disk list` shows them as `unreadable`. Reads succeed, because the failed disk still serves them.
`disk replace` of the failed disk counts the unreadable disks as intact, needs no
--accept-data-loss, and hosts get I/O errors.

--control stops that shelf instead, and the command is refused.
"""
import os
import sys
import time

import nbd

from harness.attachment import Attachment
from harness.cluster import POOL
from harness.failing_data_disks import mount_failing_disks
from harness.pool_disks import get_disk_path, start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import SetupError, run_script
from harness.units import KIB, MIB

VOLUME_SIZE = 8 * MIB
READ_SIZE = 256 * KIB
FAILED_DISK = f"pair0-shelf1/{POOL}-data0"


def count_read_errors(handle):
    error_count = 0
    for offset in range(0, VOLUME_SIZE, READ_SIZE):
        cookie = handle.aio_pread(nbd.Buffer(READ_SIZE), offset)
        deadline = time.monotonic() + 10
        try:
            while not handle.aio_command_completed(cookie):
                if time.monotonic() > deadline:
                    return error_count + 1
                handle.poll(100)
        except nbd.Error:
            error_count += 1
    return error_count


def main():
    with start_store_cluster("64M", "16M", {"store.read_cache_size": "0"}) as cluster:
        mount_failing_disks(cluster)
        cluster.create_volume("records", "8M")
        handle = Attachment(cluster, "records").handle
        handle.pwrite(os.urandom(VOLUME_SIZE), 0)
        wait_for_next_checkpoint(cluster)
        cluster.run("disk", "fail", FAILED_DISK)
        if "--control" in sys.argv:
            cluster.run_dev("kill", "pair0-shelf0")
        else:
            for disk_index in range(2):
                open(f"{cluster.directory}/backing/0-{disk_index}.read", "w").close()
        if count_read_errors(handle):
            raise SetupError("reads fail before the replacement")
        time.sleep(1)
        print(cluster.run("disk", "list").stdout.count("unreadable"), "disks are unreadable")
        os.unlink(get_disk_path(cluster, 1, 0))
        result = cluster.run("disk", "replace", FAILED_DISK, expected_status=None)
        print(f"disk replace exits with {result.returncode}: {result.stdout}{result.stderr}")
        if result.returncode != 0:
            return 0
        print(f"{count_read_errors(handle)} of {VOLUME_SIZE // READ_SIZE} reads fail or wait")
        return 1


run_script(main)
