"""Volumes stay offline rather than silently rolling back.

Case: pair0-b and shelf2 lose power, and a write is acknowledged and checkpointed by pair0-a, shelf0
and shelf1. Those lose power too. Only shelf0 is restored from a copy that precedes the write. It
starts with pair0-b and shelf2, and the pool serves the previous data. pair0-a and shelf1, which
both have the write, start afterwards.

--control leaves the restore of shelf0 out.
"""

import time

from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS
from harness.gateway import Gateway
from harness.log_damage import (OWNER, PARTNER, VOLUME, WRITE_OFFSET, check_acknowledged_write,
                                copy_path)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE

OLD_DATA, NEW_DATA = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


def run_case():
    with start_manual_cluster() as cluster:
        cluster.create_volume(VOLUME)
        shelf_path, backup_path = cluster.directory / SHELVES[0], cluster.directory / "backup"
        with Gateway(cluster, [VOLUME]) as gateway:
            handle = gateway.connect(VOLUME)
            handle.pwrite(OLD_DATA, WRITE_OFFSET)
            time.sleep(2.5)
            cluster.run_dev("pause", *WATCHDOGS, *CONTROLLERS, *SHELVES)
            copy_path(shelf_path, backup_path)
            cluster.run_dev("kill", WATCHDOGS[1], PARTNER, SHELVES[2])
            cluster.run_dev("resume", *SHELVES[:2], OWNER, WATCHDOGS[0])
            handle.pwrite(NEW_DATA, WRITE_OFFSET)
        time.sleep(2.5)
        cluster.run_dev("kill", WATCHDOGS[0], OWNER, *SHELVES[:2])
        if not IS_CONTROL:
            copy_path(backup_path, shelf_path)

        cluster.run_dev("start", SHELVES[0], SHELVES[2], PARTNER, WATCHDOGS[1])
        has_early_bug, early_message = check_acknowledged_write(cluster, NEW_DATA, 10)
        cluster.run_dev("start", SHELVES[1], OWNER, WATCHDOGS[0])
        time.sleep(5)
        has_late_bug, late_message = check_acknowledged_write(cluster, NEW_DATA, 10)
        return has_early_bug or has_late_bug, f"{early_message}. With all nodes: {late_message}"


run_script(run_case)
