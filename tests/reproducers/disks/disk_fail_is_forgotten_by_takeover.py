"""A disk that `disk fail` has taken out of service stays `failed` until it is replaced.

`disk fail` returns before any checkpoint has stored the flag. In a busy pool that takes seconds. If
the owner crashes in that interval, the disk is in service again, and `disk fail` then accepts two
further disks of the 4+2 pool, so that it has approved the removal of three.

--control waits 15 s before the crash.
"""

import os
import random
import threading
import time

import nbd

from harness.attachment import Attachment
from harness.cluster import POOL, SHELVES
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.units import MIB
from harness.waiting import wait_until


def write_until_error(gateway):
    block = os.urandom(MIB)
    try:
        while True:
            gateway.handle.pwrite(block, random.randrange(128) * MIB)
    except nbd.Error:
        pass


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, pool_size="512M", journal_size="128M")
        cluster.create_volume("busy", "128M")
        cluster.run_dev("throttle", *SHELVES, "--rate", "20M")
        threading.Thread(
            target=write_until_error, args=(Attachment(cluster, "busy"),), daemon=True
        ).start()
        wait_until(lambda: cluster.get_pool()["journal_used_bytes"] > 32 * MIB, "a journal backlog")
        disks = [f"{shelf}/{POOL}-data0" for shelf in SHELVES]
        cluster.run("disk", "fail", disks[0])
        time.sleep(15 if IS_CONTROL else 0.2)
        cluster.run_dev("kill", "pair0-a")
        wait_until(
            lambda: cluster.get_pool()["current_owner"] == "pair0-b" and cluster.list_disks(),
            "the takeover",
        )
        state = next(disk["state"] for disk in cluster.list_disks() if disk["name"] == disks[0])
        statuses = [cluster.run("disk", "fail", disk,
                                expected_status=None).returncode for disk in disks[1:]]
        return (
            state != "failed",
            (
                f"after the takeover the failed disk is {state}; `disk fail` of two "
                f"further disks exited with {statuses}"
            ),
        )


run_script(check_case)
