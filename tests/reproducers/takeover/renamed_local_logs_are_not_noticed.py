"""Writes are acknowledged from local logs that a restart will not find.

Trigger: default settings. On both running controllers, POOL.log is renamed and an empty file takes
its place, as logrotate does for a pattern `*.log` that is meant for audit.log in the same
directory. Up to 15 s later, a write is acknowledged and both controllers lose power.

Effect: `status` reports no problem before the power loss. Afterwards the pool is offline, and asks
for --accept-data-loss, which discards the write. A replaced journal file is noticed within 200 ms.

Cause: check_file_intact() (src/runtime/linux/files.cc) looks only at the open descriptor's link
count and size. Unlike MappedFileMonitor::check_file(), it never compares the file with its path.

--control leaves the files alone.
"""

import os
import signal

from harness.attachment import Attachment
from harness.cluster import CONTROLLERS, POOL, STALL_TOLERANT_SETTINGS, WATCHDOGS
from harness.machines import change_boot_id
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE
from harness.waiting import poll_until

NEW_BLOCK = b"n" * BLOCK_SIZE


def run_case():
    with start_manual_cluster(STALL_TOLERANT_SETTINGS) as cluster:
        attachment = Attachment(cluster, cluster.create_volume("data"))
        cluster.wait_for_pools(log_location="controllers")
        for controller in () if IS_CONTROL else CONTROLLERS:
            path = cluster.directory / controller / f"{POOL}.log"
            path.rename(path.with_suffix(".log.1"))
            path.touch(mode=0o600)
        if not IS_CONTROL:
            poll_until(lambda: cluster.get_pool()["log_location"] == "shelves", 15, 0.1)
        pool = cluster.get_pool()
        print({key: pool[key] for key in ("mirror_state", "log_location", "local_log_obstacle")})

        cluster.run_dev("kill", *WATCHDOGS)
        process_ids = [cluster.get_process_id(name) for name in CONTROLLERS]
        attachment.handle.pwrite(NEW_BLOCK, 0)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        cluster.run_dev("kill", *CONTROLLERS)
        attachment.process.kill()
        change_boot_id(cluster)
        cluster.run_dev("start", *CONTROLLERS, *WATCHDOGS)
        if not poll_until(lambda: cluster.get_pool()["state"] == "online", 15, 0.2):
            return True, f"the pool is offline: {cluster.get_pool()['reason']}"
        with Attachment(cluster, "data", "--read-only") as handle:
            is_lost = handle.pread(BLOCK_SIZE, 0) != NEW_BLOCK
        return is_lost, f"the pool is online, and the write is {'lost' if is_lost else 'intact'}"


if __name__ == "__main__":
    run_script(run_case)
