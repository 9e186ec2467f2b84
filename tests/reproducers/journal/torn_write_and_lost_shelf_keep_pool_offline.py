# Known issue: shows in some runs.
"""After a power loss, a pool returns by itself with two of its three shelves.

Every machine loses power. The same 8 sectors of the last write are missing on both log disks, as
if it was torn, and neither journal's page is synced. The shelf of one of those disks never returns.
It might hold an intact copy, so the pool stays offline until --accept-data-loss.

--control starts that shelf too.
"""

from harness.cluster import CONTROLLERS, PAIR_NODES, SHELF_LOG_SETTINGS, SHELVES
from harness.log_damage import (VOLUME, find_last_write, overwrite_file_range, restore_journal,
                                wait_for_online_pool, write_and_pause_nodes)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE, SECTOR_SIZE

WRITE_SIZE = 4 * BLOCK_SIZE


def run_case():
    with start_manual_cluster(SHELF_LOG_SETTINGS) as cluster:
        cluster.create_volume(VOLUME)
        write_and_pause_nodes(cluster, b"o" * WRITE_SIZE, b"n" * WRITE_SIZE, PAIR_NODES)
        cluster.run_dev("kill", *PAIR_NODES)
        for controller in CONTROLLERS:
            restore_journal(cluster, controller, is_rebooted=True)
        locations = find_last_write(cluster, WRITE_SIZE)
        for path, offset in locations.values():
            overwrite_file_range(path, offset - offset % SECTOR_SIZE + BLOCK_SIZE,
                                 bytes(BLOCK_SIZE))
        lost_shelf = None if IS_CONTROL else min(locations)
        cluster.run_dev("start", *(shelf for shelf in SHELVES if shelf != lost_shelf), *CONTROLLERS)
        pool = wait_for_online_pool(cluster, 10)
        # If a mailbox record already covers the write, the pool rightly reports damage instead.
        return ("the disk log is damaged or torn" in pool["reason"],
                f"the pool is {pool['state']}: {pool['reason']}")


run_script(run_case)
