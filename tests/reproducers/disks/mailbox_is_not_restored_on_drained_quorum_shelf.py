# Extended: it waits fixed times for the controllers.
"""The remedy for "One mailbox left" (docs/disks.md) brings the pool back.

A pair has four shelves, and the first has been retired, so it holds only its mailbox and log.
Shelf 2 is then destroyed, and before its replacement is repaired, so is the mailbox file of
shelf 0. Shelf 1 has the newest mailbox record, and all data can be read from shelves 1 and 3.
`takeover --accept-data-loss` should copy that record, but changes nothing. No command ends the
outage, so every volume of the pair is lost. Without the retirement, the same command recovers all.

Cause: has_original_data_disks() (src/manager/admin/mailbox_restoration.cc) also compares the
entries of a retired shelf. Their disk ID is 0, which no file or absent slot matches, so a drained
quorum shelf is never a target. Once all three are drained, the remedy can never work.

--all-drained retires all three quorum shelves of six, and deletes only two mailbox files.
--control retires no shelf.
"""
import os
import shutil
import sys
import time

import nbd

from harness.attachment import Attachment, read_range
from harness.cluster import CONTROLLERS, POOL, SHELVES, WATCHDOGS, get_output
from harness.disk_files import fill_volume
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import MIB
from harness.waiting import poll_until

ARE_ALL_DRAINED = "--all-drained" in sys.argv
RETIRED_SHELVES = SHELVES if ARE_ALL_DRAINED else SHELVES[:1]
CONTENTS = os.urandom(16 * MIB)
OWNER = CONTROLLERS[0]
RECOVERY_COMMANDS = (("takeover", OWNER, "--accept-data-loss"),
                     ("takeover", OWNER, "--from-disk-log"),
                     ("takeover", CONTROLLERS[1], "--accept-data-loss"),
                     ("giveback", OWNER))


def wait_for_online_pool(cluster, timeout):
    return poll_until(lambda: cluster.get_pool()["state"] == "online", timeout)


def main():
    with start_manual_cluster(pool_size="64M") as cluster:
        cluster.compression = None
        for _ in RETIRED_SHELVES:
            cluster.run_dev("add-shelf", "pair0")
        fill_volume(cluster, cluster.create_volume("data"), CONTENTS)
        for shelf in () if IS_CONTROL else RETIRED_SHELVES:
            cluster.run("disk", "retire-shelf", shelf)
        wait_for_repair(cluster)

        cluster.run_dev("kill", SHELVES[0], SHELVES[2])
        for shelf in (SHELVES[0], SHELVES[2]):
            (cluster.directory / shelf / f"{POOL}-mailbox.disk").unlink()
        if not ARE_ALL_DRAINED:
            shutil.rmtree(cluster.directory / SHELVES[2])
        cluster.run_dev("start", SHELVES[0], SHELVES[2])
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
        cluster.run_dev("start", *CONTROLLERS, *WATCHDOGS)
        time.sleep(3)

        for command in RECOVERY_COMMANDS:
            if wait_for_online_pool(cluster, 3):
                break
            result = cluster.run(*command, "--timeout", "8s", expected_status=None)
            print(f"{' '.join(command)}: status {result.returncode}: {get_output(result)[:400]}")
        if not wait_for_online_pool(cluster, 5):
            reason = cluster.get_pool()["reason"]
            return True, f"all nodes run, and no command ends the outage: {reason}"
        try:
            data = read_range(Attachment(cluster, "data").handle, len(CONTENTS), 0, 30)
        except nbd.Error as error:
            return True, f"the read failed: {error}"
        return data != CONTENTS, f"the pool is online, and its data is intact: {data == CONTENTS}"


run_script(main)
