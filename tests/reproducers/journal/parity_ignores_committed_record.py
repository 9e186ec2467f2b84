"""After a power loss, a recent write that is damaged on both log disks is rebuilt from parity.

Every machine loses power after the mailbox's committed position has covered a write, and before its
checkpoint. The same sector of the write is damaged on both log disks, and the group's parity is
intact. Recovery does not use it, and the pool stays offline with "the journal has a gap".
--accept-data-loss then discards that write and the intact, acknowledged one after it.

--control damages a different sector on each log disk.
"""

import os
import signal
import time

from harness.cluster import CONTROLLERS, SHELF_LOG_SETTINGS, SHELVES, WATCHDOGS
from harness.gateway import Gateway
from harness.log_damage import (VOLUME, WRITE_OFFSET, find_last_write, overwrite_file_range,
                                read_volume, restore_journal, save_journals, wait_for_online_pool)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE, SECTOR_SIZE

DATA = b"n" * BLOCK_SIZE
NODES = (*CONTROLLERS, *WATCHDOGS, *SHELVES)


def run_case():
    with start_manual_cluster({"checkpoint.interval": "1h", **SHELF_LOG_SETTINGS}) as cluster:
        cluster.create_volume(VOLUME)
        with Gateway(cluster, [VOLUME]) as gateway:
            handle = gateway.connect(VOLUME)
            handle.pwrite(DATA, 0)
            save_journals(cluster)
            handle.pwrite(DATA, WRITE_OFFSET)
            handle.pwrite(DATA, WRITE_OFFSET + BLOCK_SIZE)
            time.sleep(1)  # The owner stores its committed position every 100 ms.
            for node in NODES:
                os.kill(cluster.get_process_id(node), signal.SIGSTOP)
            gateway.process.kill()
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS, *SHELVES)
        for controller in CONTROLLERS:
            restore_journal(cluster, controller, is_rebooted=True)
        for disk_index, (path, offset) in enumerate(find_last_write(cluster, BLOCK_SIZE).values()):
            sector_index = offset // SECTOR_SIZE + 2 + (2 * disk_index if IS_CONTROL else 0)
            overwrite_file_range(path, sector_index * SECTOR_SIZE, os.urandom(SECTOR_SIZE))
        cluster.run_dev("start", *reversed(NODES))
        pool = wait_for_online_pool(cluster, 20)
        is_offline = pool["state"] != "online"
        if is_offline:
            print(pool["reason"])
            assert "the journal has a gap" in pool["reason"]
            cluster.run("takeover", pool["current_owner"], "--accept-data-loss")
        lost_count = sum(read_volume(cluster, BLOCK_SIZE, offset) != DATA
                         for offset in (WRITE_OFFSET, WRITE_OFFSET + BLOCK_SIZE))
        return (is_offline or lost_count > 0,
                f"the pool was {pool['state']}, and {lost_count} of 2 acknowledged writes are lost")


run_script(run_case)
