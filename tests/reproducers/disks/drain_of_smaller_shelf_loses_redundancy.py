# Extended: a throttled drain must outlast the takeover.
"""`disk add-shelf` cancels a drain, and data keeps its redundancy while it moves.

One of four shelves has smaller devices than the others, and an operator starts to retire it. From
then on, `disk add-shelf` refuses to cancel the drain, because the shelf's disks are "smaller than"
a size that the pool did not use before. After a planned takeover, the sound disks of that shelf are
`unavailable`, and the data that has not moved yet counts as degraded.

Cause: DiskTable::grow_disks() (src/store/stripes/disk_table.cc) takes the common extent count
from the active shelves only, but applies it to the draining disks too.

--control gives all shelves the larger devices.
"""
import os
import time

from harness.attachment import Attachment, write_bytes
from harness.cluster import get_output
from harness.device_shelves import start_device_cluster
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, SetupError, run_script
from harness.units import MIB

LARGE_MIB = 200
SMALL_MIB = LARGE_MIB if IS_CONTROL else 90
SHELVES = [f"pair0-shelf{index}" for index in range(4)]


def main():
    with start_device_cluster(3 * [(LARGE_MIB, LARGE_MIB)] + [(SMALL_MIB, SMALL_MIB)],
                              "128M") as cluster:
        write_bytes(Attachment(cluster, cluster.create_volume("data", "120M")).handle,
                    os.urandom(120 * MIB))
        cluster.wait_for_checkpoint()
        wait_for_repair(cluster)

        # The limit makes the drain last, as it does in a large pool.
        cluster.run_dev("throttle", *SHELVES, "--rate", "3M")
        cluster.run("disk", "retire-shelf", SHELVES[-1], "--no-wait")
        cluster.run("takeover", "pair0-a")
        time.sleep(2)
        pool = cluster.get_pool()
        if pool["restriping_bytes"] == 0:
            raise SetupError("the drain has ended too early")
        states = [disk["state"] for disk in cluster.list_disks() if disk["shelf"] == SHELVES[-1]]
        result = cluster.run("disk", "add-shelf", SHELVES[-1], expected_status=None)
        print(get_output(result))
        return (result.returncode != 0 or pool["degraded_bytes"] > 0,
                f"the draining disks are {states}, degraded_bytes is {pool['degraded_bytes']}, and "
                f"`disk add-shelf` exited with {result.returncode}")


run_script(main)
