# Extended: its set-up needs a minimum write rate.
"""With a shelf down, new data has parity and a pool can be overwritten forever.

A 4+2 pool is extended to 4 data disks per shelf, and is 94% full. Two disks of pair0-shelf0 are
taken out of service with `disk fail`, their data moves to the other two, and degraded_bytes returns
to 0. Garbage collection counts the failed disks' extents as free, so the other two fill with
garbage. When pair0-shelf1 then stops, no new segment finds enough disks, and every write hangs.

--control omits `disk fail`.
"""

import os
import random
import threading
import time

import nbd

from harness.attachment import Attachment, write_bytes
from harness.cluster import POOL, SHELVES
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.units import MIB
from harness.waiting import wait_until

VOLUME_SIZE = 60 * MIB
REQUEST_SIZE = 64 * 1024


def overwrite_volume(gateway, progress):
    block = os.urandom(REQUEST_SIZE)
    try:
        while True:
            gateway.handle.pwrite(
                block, random.randrange(VOLUME_SIZE // REQUEST_SIZE) * REQUEST_SIZE
            )
            progress.update(
                time=time.monotonic(), written_bytes=progress["written_bytes"] + REQUEST_SIZE
            )
    except nbd.Error:
        pass


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, pool_size="64M", journal_size="16M")
        cluster.edit_config("^data_disks_per_shelf = 2", "data_disks_per_shelf = 4", 1)
        cluster.run("disk", "add", POOL)
        cluster.run("rolling-restart")
        cluster.create_volume("records", VOLUME_SIZE)
        gateway = Attachment(cluster, "records")
        write_bytes(gateway.handle, os.urandom(VOLUME_SIZE))
        for slot in [] if IS_CONTROL else [0, 1]:
            cluster.run("disk", "fail", f"{SHELVES[0]}/{POOL}-data{slot}")
        progress = {"time": time.monotonic(), "written_bytes": 0}
        threading.Thread(target=overwrite_volume, args=(gateway, progress), daemon=True).start()
        wait_until(lambda: progress["written_bytes"] > 400 * MIB, "400 MiB are overwritten")
        wait_until(lambda: cluster.get_pool()["degraded_bytes"] == 0, "degraded_bytes is 0")

        cluster.run_dev("kill", SHELVES[1])
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            pool = cluster.get_pool()
            if time.monotonic() - progress["time"] > 20:
                return (
                    True,
                    (
                        f"writes hang for 20 s with {pool['used_bytes'] // MIB} of 64 MiB used: "
                        f"{pool['checkpoint_obstacle']}"
                    ),
                )
            time.sleep(0.5)
        return (
            bool(pool["unprotected_bytes"]),
            f"writes continue, unprotected_bytes is {pool['unprotected_bytes']}",
        )


run_script(check_case)
