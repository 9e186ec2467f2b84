# Known issue: shows in some runs.
"""`disk fail` does not return if the drain of that disk's shelf ends first.

Promise: an operator's command returns once its change is stored.

Trigger: a shelf is draining, and the operator fails one of its disks. The next checkpoint ends the
drain.

Effect: the command waits until its timeout, and then reports that no checkpoint has stored the
change. Hosts are not affected.

Cause: commit_disk_change() (src/manager/admin) polls until the owner lists the disk as failed, but
the owner lists no disk of a retired shelf.

--control fails a disk of an active shelf.
"""

import os
import subprocess

from harness.attachment import Attachment, write_bytes
from harness.cluster import POOL
from harness.device_shelves import start_device_cluster
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, SetupError, run_script
from harness.units import MIB

SHELVES = [f"pair0-shelf{index}" for index in range(5)]
COMMAND_TIMEOUT_SECONDS = 25


def run_case():
    with start_device_cluster(len(SHELVES) * [(80, 80)], "64M") as cluster:
        write_bytes(Attachment(cluster, cluster.create_volume("data", "40M")).handle,
                    os.urandom(40 * MIB))
        cluster.wait_for_checkpoint()
        wait_for_repair(cluster)
        cluster.run_dev("throttle", *SHELVES, "--rate", "3M")
        cluster.run("disk", "retire-shelf", SHELVES[4], "--no-wait")
        command = cluster.make_command("disk", "fail",
                                       f"{SHELVES[3 if IS_CONTROL else 4]}/{POOL}-data0")
        try:
            result = subprocess.run(command, capture_output=True, text=True,
                                    timeout=COMMAND_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            disk_count = sum(disk["shelf"] == SHELVES[4] for disk in cluster.list_disks())
            return True, (f"`disk fail` has not returned after {COMMAND_TIMEOUT_SECONDS} s; the "
                          f"retired shelf has {disk_count} disks")
        if result.returncode != 0:
            raise SetupError(f"`disk fail` was refused: {result.stderr}")
        return False, "`disk fail` has succeeded"


if __name__ == "__main__":
    run_script(run_case)
