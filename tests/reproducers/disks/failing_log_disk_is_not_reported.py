"""`status` and PairstoreShelfDiskFailed report a log disk that cannot be used.

Every write to the log disk of pair0-shelf0 fails, except in its label. The owner records one
warning event and continues on the other two log disks. `status` has no note,
pairstore_shelf_failed_disks is 0 and pairstore_pool_shelf_up is 1, so no alert can fire. The
operator then stops pair0-shelf1 for maintenance, which every documented check allows, and all
writes of the pool hang.

--control injects no write error.
"""

import contextlib
import os
import threading
import time
import urllib.request

import nbd

from harness.attachment import Attachment, write_bytes
from harness.cluster import POOL, SHELF_LOG_SETTINGS, SHELVES
from harness.faulty_shelves import mount_faulty_shelves
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync

LABEL_SIZE = 8192


def read_metric(port, name):
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as response:
        return [
            float(line.split()[-1])
            for line in response.read().decode().splitlines()
            if line.startswith(name + "{") and POOL in line
        ]


def list_reports(cluster):
    reports = [
        line
        for line in "".join(cluster.run("status").stdout.split("\n\n")[2:]).splitlines()
        if "host" not in line.lower()
    ]
    if any(read_metric(7622, "pairstore_shelf_failed_disks")):
        reports.append("pairstore_shelf_failed_disks is not 0")
    if not all(read_metric(7618, "pairstore_pool_shelf_up")):
        reports.append("pairstore_pool_shelf_up is 0")
    return reports


def write_block(gateway):
    with contextlib.suppress(nbd.Error):
        write_bytes(gateway.handle, os.urandom(4096))


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, pool_size="32M", journal_size="32M", settings=SHELF_LOG_SETTINGS)
        cluster.create_volume("records", "4M")
        gateway = Attachment(cluster, "records")
        with mount_faulty_shelves(cluster, SHELVES[:1]) as set_faults:
            if not IS_CONTROL:
                set_faults(SHELVES[0], [["write", f"/{POOL}-log.disk", LABEL_SIZE, 1 << 40]])
            # A restart of another shelf makes sure that the disk log tries the failing disk.
            cluster.stop_node(SHELVES[2])
            first_write = threading.Thread(target=write_block, args=(gateway,))
            first_write.start()
            first_write.join(1)
            cluster.run_dev("start", SHELVES[2])
            first_write.join()
            deadline = time.monotonic() + 15
            while time.monotonic() < deadline:
                write_bytes(gateway.handle, os.urandom(4096))
                time.sleep(0.02)
            events = cluster.run("events").stdout
            print("events about the disk log:", events.count("a disk log write failed"))
            reports = list_reports(cluster)
            if reports:
                return False, f"the fault is reported: {reports}"

            cluster.stop_node(SHELVES[1])
            write = threading.Thread(target=write_block, args=(gateway,), daemon=True)
            write.start()
            write.join(20)
            return (
                write.is_alive(),
                (
                    "status and metrics reported nothing; with pair0-shelf1 "
                    f"stopped, a write hangs for 20 s: {write.is_alive()}"
                ),
            )


run_script(check_case)
