# Extended: a throttled drain must outlast the takeover.
"""No spare replaces a disk whose data cannot be rebuilt.

A pair has three shelves with small devices and a large spare each, and three shelves with large
devices. An operator retires the three small shelves, and a planned takeover happens during the
drain. Nothing fails. The new owner has one sound device in each draining shelf replaced by the
empty spare, all at once. That is three columns of stripes with two parity columns, so the data
that has not been drained yet is unreadable: hosts wait without a limit, and the drain never ends.
`disk devices` lists the only copies as `replaced`, which docs/devices.md says to remove or format.

Cause: once the small shelves are no longer active, DiskTable::grow_disks()
(src/store/stripes/disk_table.cc) also raises the extent count of the draining disks, so the
next refresh_state() marks them is_too_small. ReplacementController::start_safe_rebuilds()
(src/store/stripes/replacement_controller.cc) then reinstalls all of them: count_columns()
ignores draining disks, and is_required() judges each disk as if the other candidates stayed.

--shelf-restart restarts one large shelf instead of the takeover.
--control gives all shelves large devices.
"""
import os
import sys
import time

import nbd

from harness.attachment import Attachment, read_range, write_bytes
from harness.cluster import get_output
from harness.device_shelves import start_device_cluster
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, SetupError, run_script
from harness.units import MIB

LARGE_MIB = 200
SMALL_MIB = LARGE_MIB if IS_CONTROL else 90
DEVICE_SIZES_MIB = 3 * [(SMALL_MIB, SMALL_MIB, LARGE_MIB)] + 3 * [(LARGE_MIB, LARGE_MIB)]
SHELVES = [f"pair0-shelf{index}" for index in range(len(DEVICE_SIZES_MIB))]
CONTENTS = os.urandom(120 * MIB)
READ_TIMEOUT_SECONDS = 40


def find_read_problem(handle):
    for offset in range(0, len(CONTENTS), MIB):
        try:
            data = read_range(handle, MIB, offset, READ_TIMEOUT_SECONDS)
        except nbd.Error as error:
            return f"the read at offset {offset} failed: {error}"
        if data is None:
            return f"the read at offset {offset} had no reply for {READ_TIMEOUT_SECONDS} s"
        if data != CONTENTS[offset:offset + MIB]:
            return f"the read at offset {offset} returned wrong data"
    return None


def main():
    with start_device_cluster(DEVICE_SIZES_MIB, "128M") as cluster:
        handle = Attachment(cluster, cluster.create_volume("data", len(CONTENTS))).handle
        write_bytes(handle, CONTENTS)
        cluster.wait_for_checkpoint()
        wait_for_repair(cluster)

        # The limit makes the drain last, as it does in a large pool.
        cluster.run_dev("throttle", *SHELVES, "--rate", "4M")
        for shelf in SHELVES[:3]:
            result = cluster.run("disk", "retire-shelf", shelf, "--no-wait", expected_status=None)
            if result.returncode != 0:
                return False, f"the retirement was refused: {get_output(result)}"
        if cluster.get_pool()["restriping_bytes"] == 0:
            raise SetupError("the drain has ended too early")
        if "--shelf-restart" in sys.argv:
            cluster.stop_node(SHELVES[-1])
            cluster.run_dev("start", SHELVES[-1])
        else:
            cluster.run("takeover", "pair0-a")
        time.sleep(3)
        cluster.run_dev("throttle", *SHELVES, "--rate", "0")

        problem = find_read_problem(handle)
        for command in (("disk", "list"), ("disk", "devices"), ("status",)):
            print(get_output(cluster.run(*command, expected_status=None)))
        return problem is not None, problem or "all data is readable"


run_script(main)
