"""Acknowledged data stays readable while the data disks of two shelves are intact.

Case: a volume is filled and checkpointed. Shelf 0 is destroyed. Before its replacement starts,
shelf 1 restarts without its mailbox disk, a file of 136 KiB with no host data. All data and log
disks of shelves 1 and 2, the mailbox disk of shelf 2 and both controllers are intact. Shelf 0 then
starts with an empty directory. If the pool does not return, the script tries every recovery
command.

--during-rebuild starts the replacement 4 s before the second fault, and then crashes the owner.
--control keeps the mailbox disk of shelf 1.
"""

import os
import shutil
import sys
import time

import nbd

from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS
from harness.disk_files import fill_volume
from harness.gateway import Gateway
from harness.log_damage import OWNER, VOLUME, wait_for_online_pool
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster

VOLUME_SIZE = 32 << 20
CHUNK_SIZE = 256 << 10


def try_recovery_commands(cluster):
    cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
    cluster.run_dev("start", *CONTROLLERS, *WATCHDOGS)
    time.sleep(2)
    for command in (
        f"giveback {OWNER} --timeout 5s",
        f"takeover {OWNER} --from-disk-log --timeout 5s",
        f"takeover {OWNER} --accept-data-loss --timeout 30s",
        f"disk replace {SHELVES[0]}/{OWNER}-pool0-data0 --accept-data-loss",
    ):
        if cluster.get_pool()["state"] == "online":
            return
        result = cluster.run(*command.split(), expected_status=None)
        print(f"{command}: status {result.returncode}: {result.stderr.strip()[:300]}")


def run_case():
    is_during_rebuild = "--during-rebuild" in sys.argv
    # The lowest rebuild rate stands in for a pool that is large enough to take half a minute.
    with start_manual_cluster({"rebuild.bytes_per_second": "1M"}, pool_size="256M") as cluster:
        cluster.create_volume(VOLUME, "32M")
        contents = os.urandom(VOLUME_SIZE)
        fill_volume(cluster, VOLUME, contents)
        cluster.run_dev("kill", SHELVES[0])
        shutil.rmtree(cluster.directory / SHELVES[0])
        if is_during_rebuild:
            cluster.run_dev("start", SHELVES[0])
        time.sleep(4)
        cluster.run_dev("kill", SHELVES[1])
        if not IS_CONTROL:
            (cluster.directory / SHELVES[1] / f"{OWNER}-pool0-mailbox.disk").unlink()
        cluster.run_dev("start", SHELVES[1])
        time.sleep(2)
        if is_during_rebuild:
            cluster.run_dev("kill", WATCHDOGS[0], OWNER)
        else:
            cluster.run_dev("start", SHELVES[0])
        time.sleep(5)
        if wait_for_online_pool(cluster, 10)["state"] != "online":
            try_recovery_commands(cluster)
        if (pool := wait_for_online_pool(cluster, 5))["state"] != "online":
            return True, f"all nodes run, and no command ends the outage: {pool['reason']}"
        failed_count = 0
        with Gateway(cluster, [VOLUME]) as gateway:
            handle = gateway.connect(VOLUME)
            for offset in range(0, VOLUME_SIZE, CHUNK_SIZE):
                try:
                    failed_count += (
                        handle.pread(CHUNK_SIZE, offset) != contents[offset:][:CHUNK_SIZE]
                    )
                except nbd.Error:
                    failed_count += 1
        return (
            failed_count > 0,
            f"{failed_count} of {VOLUME_SIZE // CHUNK_SIZE} reads failed or returned wrong data",
        )


run_script(run_case)
