"""After a power loss, a sector that is damaged on both log disks is rebuilt from parity.

A write fills a generation, so the checkpoint ends inside that write's log group, before its
padding. Another write is acknowledged, and every machine loses power. The sector with the padding's
header is damaged on both log disks, and the group's parity is intact. Recovery does not use it, and
the pool stays offline with "the journal has a gap". --accept-data-loss then discards the later
write, which is intact on both log disks.

--control halves the first write, so that no checkpoint starts.
"""

import os
import signal

from harness.cluster import CONTROLLERS, SHELF_LOG_SETTINGS, SHELVES, WATCHDOGS
from harness.gateway import Gateway
from harness.log_damage import (VOLUME, WRITE_OFFSET, find_last_write, overwrite_file_range,
                                read_volume, restore_journal, save_journals, wait_for_online_pool)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE, SECTOR_SIZE
from harness.waiting import wait_until

GENERATION_SIZE = 32 * BLOCK_SIZE  # A sixteenth of each pool's 2 MiB of the journal.
FIRST_DATA = b"f" * (GENERATION_SIZE // 2 if IS_CONTROL else GENERATION_SIZE)
LATER_DATA = b"n" * BLOCK_SIZE
NODES = (*CONTROLLERS, *WATCHDOGS, *SHELVES)


def run_case():
    settings = {"checkpoint.interval": "1h", **SHELF_LOG_SETTINGS}
    with start_manual_cluster(settings, journal_size="4M") as cluster:
        cluster.create_volume(VOLUME)
        with Gateway(cluster, [VOLUME]) as gateway:
            handle = gateway.connect(VOLUME)
            handle.pwrite(b"o" * BLOCK_SIZE, 0)
            save_journals(cluster)
            handle.pwrite(FIRST_DATA, WRITE_OFFSET)
            if not IS_CONTROL:
                wait_until(lambda: cluster.get_pool()["journal_used_bytes"] < GENERATION_SIZE,
                           "the first write is checkpointed")
            handle.pwrite(LATER_DATA, 0)
            for node in NODES:
                os.kill(cluster.get_process_id(node), signal.SIGSTOP)
            gateway.process.kill()
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS, *SHELVES)
        for controller in CONTROLLERS:
            restore_journal(cluster, controller, is_rebooted=True)
        for path, offset in find_last_write(cluster, len(FIRST_DATA)).values():
            sector_index = (offset + len(FIRST_DATA)) // SECTOR_SIZE
            overwrite_file_range(path, sector_index * SECTOR_SIZE, os.urandom(SECTOR_SIZE))
        cluster.run_dev("start", *reversed(NODES))
        pool = wait_for_online_pool(cluster, 15)
        is_offline = pool["state"] != "online"
        if is_offline:
            print(pool["reason"])
            assert "the journal has a gap" in pool["reason"]
            cluster.run("takeover", pool["current_owner"], "--accept-data-loss")
        is_lost = read_volume(cluster, BLOCK_SIZE, 0) != LATER_DATA
        return (is_offline or is_lost,
                f"the pool was {pool['state']}; the later write is lost: {is_lost}")


run_script(run_case)
