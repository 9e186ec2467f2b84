# Extended: it waits a fixed time for the detection.
"""`degraded_bytes` is 0 only if any one shelf can be lost.

A pair has four shelves. An operator retires the first one, which keeps its mailbox and log, as
docs/shelves.md describes. That shelf then dies. `degraded_bytes` stays 0 and `disk list` shows
every disk as `online`, which docs/disks.md gives as the condition for stopping another shelf. When
the operator stops one, the pool is offline and its hosts wait.

Cause: add_pending_repairs() (src/protocol/disk_health.h) asks whether a shelf's mailbox and log
are complete only for the shelves of the listed data disks, and a retired shelf has none.

--control does not retire the shelf. `degraded_bytes` is then positive, so no other shelf is
stopped.
"""
import os
import time

from harness.attachment import Attachment, write_bytes, write_ranges
from harness.cluster import SHELVES
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, PAUSE_LIMIT_SECONDS, run_script, start_cluster
from harness.units import BLOCK_SIZE, MIB

OBSERVATION_SECONDS = 8


def main():
    with start_cluster(pool_size="64M") as cluster:
        cluster.compression = None
        cluster.run_dev("add-shelf", "pair0")
        handle = Attachment(cluster, cluster.create_volume("data")).handle
        write_bytes(handle, os.urandom(16 * MIB))
        if not IS_CONTROL:
            cluster.run("disk", "retire-shelf", SHELVES[0])
        wait_for_repair(cluster)

        cluster.run_dev("kill", SHELVES[0])
        time.sleep(OBSERVATION_SECONDS)
        degraded_bytes = cluster.get_pool()["degraded_bytes"]
        states = sorted({disk["state"] for disk in cluster.list_disks()})
        print(f"without {SHELVES[0]}: degraded_bytes={degraded_bytes}, disk states {states}")
        if degraded_bytes > 0:
            return False, "the pool reports that it cannot lose another shelf"

        cluster.stop_node(SHELVES[1])
        writes = ((index % 4096 * BLOCK_SIZE, os.urandom(BLOCK_SIZE)) for index in range(8192))
        write_count, is_complete = write_ranges(handle, writes, PAUSE_LIMIT_SECONDS + 5)
        pool = cluster.get_pool()
        cluster.run_dev("start", *SHELVES[:2])
        return (not is_complete or pool["state"] != "online",
                f"after {SHELVES[1]} stopped, {write_count} of 8192 writes completed, and the pool "
                f"is {pool['state']}: {pool['reason']}")


run_script(main)
