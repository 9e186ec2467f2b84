#!/usr/bin/python3
# Extended: it waits 45 s for a pool that must stay offline.
"""With local logs, an acknowledged write is lost without a command or a message.

Both controllers stop within one heartbeat interval of the write. One is restored from a copy that
has every earlier write, and the other starts with an empty directory.

--control uses journal.log = "shelves".
"""

import shutil
import time

from harness.attachment import Attachment
from harness.cluster import CONTROLLERS, STALL_TOLERANT_SETTINGS, WATCHDOGS
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE
from harness.waiting import poll_until

LOG_LOCATION = "shelves" if IS_CONTROL else "controllers"
# The long interval only widens the window.
SETTINGS = {**STALL_TOLERANT_SETTINGS, "journal.log": LOG_LOCATION, "checkpoint.interval": "600s",
            "detection.heartbeat_interval": "1s"}


def run_case():
    with start_manual_cluster(SETTINGS) as cluster:
        cluster.wait_for_pools(log_location=LOG_LOCATION, timeout=240)
        attachment = Attachment(cluster, cluster.create_volume("data"))
        attachment.handle.pwrite(b"a" * BLOCK_SIZE, 0)
        cluster.run_dev("kill", "manager", *WATCHDOGS)
        time.sleep(2)
        owner_directory, partner_directory = (cluster.directory / name for name in CONTROLLERS)
        copy_directory = shutil.copytree(owner_directory, cluster.directory / "copy",
                                         ignore=shutil.ignore_patterns("*.sock"))
        attachment.handle.pwrite(b"b" * BLOCK_SIZE, 0)
        cluster.run_dev("kill", *CONTROLLERS)
        attachment.process.kill()
        for directory in (owner_directory, partner_directory):
            shutil.rmtree(directory)
        copy_directory.rename(owner_directory)
        cluster.run_dev("start", *CONTROLLERS, "manager")
        if not poll_until(lambda: cluster.get_pool()["state"] == "online", 15, 0.1):
            return False, f"the pool is offline: {cluster.get_pool()['reason']}"
        with Attachment(cluster, "data", "--read-only") as handle:
            value = chr(handle.pread(BLOCK_SIZE, 0)[0])
        return value != "b", f"the pool is online, and the block holds {value!r} after 'b'"


if __name__ == "__main__":
    run_script(run_case, attempt_count=3)
