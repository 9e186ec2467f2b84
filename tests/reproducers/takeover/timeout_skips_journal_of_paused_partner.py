"""Recovery finds a record that is intact in any journal, and a timeout never causes a wrong answer.

Case: the owner loses power right after a write is acknowledged, and the partner is paused with the
write intact in its journal. The write's 4 KiB block is zero on one log disk, and one of its sectors
is damaged on the other, so recovery sees that a record is broken. The owner restarts, treats the
silent partner as absent, and serves the previous data. The partner then resumes, and the resync
overwrites the only intact copy.

--control has the same power loss and damage, and resumes the partner before the owner starts.
"""

import os
import time

from harness.cluster import SHELF_LOG_SETTINGS, WATCHDOGS
from harness.log_damage import (OWNER, PARTNER, VOLUME, check_acknowledged_write, find_last_write,
                                overwrite_file_range, restore_journal, wait_for_online_pool,
                                write_and_pause_nodes)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE, SECTOR_SIZE

OLD_DATA, NEW_DATA = b"o" * 2048, b"n" * 2048


def run_case():
    with start_manual_cluster(SHELF_LOG_SETTINGS) as cluster:
        cluster.create_volume(VOLUME)
        write_and_pause_nodes(cluster, OLD_DATA, NEW_DATA, (OWNER, PARTNER, *WATCHDOGS))
        cluster.run_dev("kill", WATCHDOGS[0], OWNER)
        restore_journal(cluster, OWNER, is_rebooted=True)
        (first_path, offset), (second_path, _) = find_last_write(cluster, len(NEW_DATA)).values()
        block_offset = offset - offset % BLOCK_SIZE
        overwrite_file_range(first_path, block_offset, bytes(BLOCK_SIZE))
        overwrite_file_range(second_path, block_offset + 2 * SECTOR_SIZE, os.urandom(SECTOR_SIZE))

        if IS_CONTROL:
            cluster.run_dev("resume", PARTNER, WATCHDOGS[1])
        cluster.run_dev("start", OWNER, WATCHDOGS[0])
        if not IS_CONTROL:
            print(
                f"with {PARTNER} paused, the pool is {wait_for_online_pool(cluster, 10)['state']}"
            )
            cluster.run_dev("resume", PARTNER, WATCHDOGS[1])
        time.sleep(3)
        return check_acknowledged_write(cluster, NEW_DATA)


run_script(run_case, attempt_count=3)
