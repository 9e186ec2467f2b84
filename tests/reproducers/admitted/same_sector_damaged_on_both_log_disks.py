"""If every copy of a journal sector is damaged, that sector fails or the pool waits. Only
--accept-data-loss rolls back.

Case: every machine loses power right after a write is acknowledged, so neither journal's page is
synced. The same 512-byte sector of the write's payload is damaged on both log disks, with different
random bytes. The record's header and its group's padding are intact on both. All nodes start, and
the pool goes online with the previous data and reports no loss.

--control damages a different sector on each log disk.
"""

import os

from known_case_support import (BLOCK_SIZE, CONTROLLERS, IS_CONTROL, SECTOR_SIZE, SHELVES, VOLUME,
                                check_acknowledged_write, find_last_write, overwrite_file_range,
                                restore_journal, run_script, start_cluster, write_and_pause_nodes)

from harness.cluster import WATCHDOGS

OLD_DATA, NEW_DATA = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


def run_case():
    with start_cluster() as cluster:
        cluster.create_volume(VOLUME)
        nodes = (*CONTROLLERS, *WATCHDOGS, *SHELVES)
        write_and_pause_nodes(cluster, OLD_DATA, NEW_DATA, nodes)
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS, *SHELVES)
        for controller in CONTROLLERS:
            restore_journal(cluster, controller, is_rebooted=True)
        for index, (path, offset) in enumerate(find_last_write(cluster, BLOCK_SIZE).values()):
            sector_index = offset // SECTOR_SIZE + 2 + (2 * index if IS_CONTROL else 0)
            overwrite_file_range(path, sector_index * SECTOR_SIZE, os.urandom(SECTOR_SIZE))
        cluster.run_dev("start", *reversed(nodes))
        return check_acknowledged_write(cluster, NEW_DATA)


run_script(run_case, attempt_count=3)
