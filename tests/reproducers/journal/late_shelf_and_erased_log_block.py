"""Recovery finds a record that is intact on any log disk, or waits for the absent copy.

Case: every machine loses power right after a write is acknowledged, so neither journal's page is
synced. One of the two log disks with the write returns with one 4 KiB block of zeros. The shelf of
the other, intact copy starts late. The pool goes online with the previous data and reports no
loss. The write stays lost after that shelf has started.

--control has the same damage, and starts all three shelves together.
"""

from harness.cluster import CONTROLLERS, SHELF_LOG_SETTINGS, SHELVES, WATCHDOGS
from harness.log_damage import (VOLUME, check_acknowledged_write, find_last_write,
                                overwrite_file_range, restore_journal, wait_for_online_pool,
                                write_and_pause_nodes)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE, SECTOR_SIZE

OLD_DATA, NEW_DATA = b"o" * SECTOR_SIZE, b"n" * SECTOR_SIZE


def run_case():
    with start_manual_cluster(SHELF_LOG_SETTINGS) as cluster:
        cluster.create_volume(VOLUME)
        nodes = (*CONTROLLERS, *WATCHDOGS, *SHELVES)
        write_and_pause_nodes(cluster, OLD_DATA, NEW_DATA, nodes)
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS, *SHELVES)
        for controller in CONTROLLERS:
            restore_journal(cluster, controller, is_rebooted=True)
        locations = find_last_write(cluster, SECTOR_SIZE)
        late_shelf, damaged_shelf = locations
        path, offset = locations[damaged_shelf]
        overwrite_file_range(path, offset - offset % BLOCK_SIZE, bytes(BLOCK_SIZE))

        if not IS_CONTROL:
            cluster.run_dev("start", *(node for node in reversed(nodes) if node != late_shelf))
            print(f"without {late_shelf}, the pool is {wait_for_online_pool(cluster, 10)['state']}")
            cluster.run_dev("start", late_shelf)
        else:
            cluster.run_dev("start", *reversed(nodes))
        return check_acknowledged_write(cluster, NEW_DATA)


run_script(run_case, attempt_count=3)
