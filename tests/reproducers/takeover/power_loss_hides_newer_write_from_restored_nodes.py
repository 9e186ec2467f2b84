# Known issue: shows in some runs.
"""A pool that was restored from a copy stops when a node with a newer write returns.

The shelves and pair0-a are copied, and a write is acknowledged. pair0-b loses power: its journal
keeps the record, but not the header with the receipt. The other nodes are restored, and serve after
--from-disk-log. pair0-b returns and is resynchronized, and the pool goes on serving the old data.

--control keeps the header, so the pool stops.
"""

import time

from harness.cluster import PAIR_NODES, SHELF_LOG_SETTINGS, SHELVES, STALL_TOLERANT_SETTINGS
from harness.journal_file import JournalFile
from harness.log_damage import (BOOT_ID_OFFSET, OWNER, PARTNER, VOLUME, check_acknowledged_write,
                                copy_path, get_journal_path, overwrite_file_range, save_journals,
                                write_and_pause_nodes)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE
from harness.waiting import wait_until

OLD_DATA, NEW_DATA = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE
RESTORED_NODES = (*SHELVES, OWNER)


def copy_idle_nodes(cluster):
    save_journals(cluster)
    for node in RESTORED_NODES:
        copy_path(cluster.directory / node, cluster.directory / f"{node}.backup")


def revert_journal_headers(path):
    source = JournalFile(path if IS_CONTROL else path.with_suffix(".saved"))
    for region_offset in (0, path.stat().st_size // 2):
        overwrite_file_range(path, region_offset, source.read_bytes(region_offset, BLOCK_SIZE))
        overwrite_file_range(path, region_offset + BOOT_ID_OFFSET, b"old boot")


def has_compared_histories(cluster):
    pool = cluster.get_pool()
    return pool["state"] != "online" or pool["mirror_state"] == "in_sync"


def run_case():
    settings = {"checkpoint.interval": "1h", **STALL_TOLERANT_SETTINGS, **SHELF_LOG_SETTINGS}
    with start_manual_cluster(settings) as cluster:
        cluster.create_volume(VOLUME)
        write_and_pause_nodes(cluster, OLD_DATA, NEW_DATA, (), copy_idle_nodes)
        time.sleep(1)  # A link heartbeat tells the partner of the commit.
        cluster.run_dev("pause", *PAIR_NODES)
        cluster.run_dev("kill", *PAIR_NODES)
        revert_journal_headers(get_journal_path(cluster, PARTNER))
        for node in RESTORED_NODES:
            copy_path(cluster.directory / f"{node}.backup", cluster.directory / node)
        cluster.run_dev("start", *RESTORED_NODES)
        cluster.continue_without(PARTNER)
        cluster.wait_for_pools(OWNER, state="online")
        cluster.run_dev("start", PARTNER)
        wait_until(lambda: has_compared_histories(cluster), "the pool stops or has a mirror")
        return check_acknowledged_write(cluster, NEW_DATA, timeout_seconds=0)


run_script(run_case)
