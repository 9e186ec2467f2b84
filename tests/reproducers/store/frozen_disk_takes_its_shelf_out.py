"""A 4+2 pool survives the loss of any two data disks, and one frozen disk is bypassed without
reducing parity.

One data disk has been taken out with `disk fail`. Then one data disk of another shelf stops
completing I/O. Its shelf refuses the whole pool, including its other, working data disk, so three
columns are missing. Reads and writes hang, although four disks work.

--control makes that disk fail its reads and writes with EIO instead.
"""
import os
import sys
import time

import nbd

from harness.attachment import Attachment
from harness.cluster import POOL
from harness.failing_data_disks import mount_failing_disks
from harness.pool_disks import start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import run_script
from harness.units import MIB


def main():
    with start_store_cluster(
        "128M",
        "16M",
        {"journal.sync": "true", "watchdog.hang_timeout": "5s", "detection.peer_timeout": "5s"},
    ) as cluster:
        mount_failing_disks(cluster)
        cluster.create_volume("database", "4M")
        contents = os.urandom(4 * MIB)
        handle = Attachment(cluster, "database").handle
        handle.pwrite(contents, 0)
        wait_for_next_checkpoint(cluster)
        cluster.run("disk", "fail", f"pair0-shelf1/{POOL}-data0")
        markers = {
            "1-0.read": "",
            "1-0.write": "",
            "0-0.read": "" if "--control" in sys.argv else "hang",
            "0-0.write": "" if "--control" in sys.argv else "hang",
        }
        for name, text in markers.items():
            with open(f"{cluster.directory}/backing/{name}", "w") as marker:
                marker.write(text)
        try:
            for _ in range(8):
                buffer = nbd.Buffer(len(contents))
                cookie = handle.aio_pread(buffer, 0)
                deadline = time.monotonic() + 30
                while not handle.aio_command_completed(cookie):
                    handle.poll(200)
                    if time.monotonic() > deadline:
                        print(cluster.run("disk", "list", expected_status=None).stdout)
                        print("BUG: a read hangs for 30 s with one failed and one frozen data disk")
                        return 1
                if buffer.to_bytearray() != contents:
                    print("BUG: a read returned wrong data")
                    return 1
                time.sleep(1)
        finally:
            for name in markers:
                os.unlink(f"{cluster.directory}/backing/{name}")
        print("all reads completed with two failed data disks")
        return 0


run_script(main)
