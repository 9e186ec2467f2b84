"""Shelves can be replaced one at a time without loss.

docs/runbook.md ("Replacing a node") and docs/disks.md say that the next shelf may be stopped once
`disk list` shows every disk as `online`; docs/guarantees.md says once `degraded_bytes` is 0. Both
hold while the replaced shelf is still `repairing`, that is, without a mailbox vote. The repair
waits for a checkpoint, which takes seconds in a busy pool. Replacing the next shelf in that
interval leaves one voting shelf, and no command recovers the pool.

One host writes to a new pool whose shelves store 10 MiB/s. pair0-shelf0 and then pair0-shelf1 are
replaced with empty directories, with the documented wait between them.

--mailbox-only  stores 64 MiB first, and replaces only the pool's mailbox disk on each shelf, as
                docs/disks.md describes. Then the interval does not depend on the stored data.
--control       also waits until `status` shows every shelf as `up`.
"""

import os
import random
import sys
import threading
import time

import nbd

from harness.attachment import Attachment, read_bytes, write_bytes
from harness.cluster import CONTROLLERS, POOL, SHELVES
from harness.redundancy import are_all_disks_online, is_repaired
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.units import MIB
from harness.waiting import wait_until

IS_MAILBOX_ONLY = "--mailbox-only" in sys.argv


def write_until_stopped(gateway, stop_event):
    block = os.urandom(MIB)
    try:
        while not stop_event.is_set():
            gateway.handle.pwrite(block, random.randrange(128) * MIB)
    except nbd.Error:
        pass


def replace_shelf(cluster, shelf):
    cluster.stop_node(shelf)
    if IS_MAILBOX_ONLY:
        (cluster.directory / shelf / f"{POOL}-mailbox.disk").unlink()
    else:
        for path in (cluster.directory / shelf).glob("*.disk"):
            path.unlink()
    cluster.run_dev("start", shelf)


def is_documented_condition_met(cluster):
    return are_all_disks_online(cluster) and all(
        pool["state"] == "online" and pool["degraded_bytes"] == 0
        for pool in cluster.run_json("status")["pools"]
    )


def get_shelf_states(cluster):
    return [shelf["state"] for shelf in cluster.run_json("status")["shelves"]]


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, pool_size="512M", journal_size="128M")
        contents = os.urandom((64 if IS_MAILBOX_ONLY else 1) * MIB)
        cluster.create_volume("records", len(contents))
        with Attachment(cluster, "records") as handle:
            write_bytes(handle, contents)
        cluster.wait_for_checkpoint()

        cluster.create_volume("busy", "128M")
        cluster.run_dev("throttle", *SHELVES, "--rate", "20M")  # Divided between two pools.
        stop_event = threading.Event()
        threading.Thread(
            target=write_until_stopped, args=(Attachment(cluster, "busy"), stop_event), daemon=True
        ).start()
        wait_until(lambda: cluster.get_pool()["journal_used_bytes"] > 32 * MIB, "a journal backlog")

        replace_shelf(cluster, SHELVES[0])
        wait_until(lambda: is_documented_condition_met(cluster), "every disk is online")
        if IS_CONTROL:
            wait_until(lambda: get_shelf_states(cluster) == ["up"] * 3, "every shelf is up")
            wait_until(lambda: is_documented_condition_met(cluster), "every disk is online")
        print("every disk is online, degraded_bytes is 0, shelves:", get_shelf_states(cluster))
        replace_shelf(cluster, SHELVES[1])
        stop_event.set()
        cluster.run_dev("throttle", *SHELVES, "--rate", "0")

        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            if is_repaired(cluster):
                with Attachment(cluster, "records") as handle:
                    is_equal = read_bytes(handle, len(contents)) == contents
                return not is_equal, f"the pool is online, contents equal: {is_equal}"
            time.sleep(0.2)
        print("after 20 s:", cluster.get_pool()["state"], cluster.get_pool()["reason"])
        cluster.run_dev("kill", *CONTROLLERS)
        cluster.run_dev("start", *CONTROLLERS)
        for controller in CONTROLLERS:
            result = cluster.run("takeover", controller, "--accept-data-loss", expected_status=None)
            print(f"takeover {controller} --accept-data-loss: status {result.returncode}")
        pool = cluster.get_pool()
        if pool["state"] == "online":
            return True, "the pool was offline for 20 s, until an operator intervened"
        return True, f"the pool is permanently offline: {pool['reason']}"


run_script(check_case)
