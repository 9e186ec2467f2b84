"""After a power loss, a sector that is damaged on both log disks is rebuilt from parity.

A checkpoint ends inside a large write's log group, before its padding. Checkpoints then stall, and
further writes wrap around the ring and overwrite the start of that group. Every machine loses
power, and the sector with the padding's header is damaged on both log disks. The parity cannot
rebuild it, so the pool stays offline with "the journal has a gap".

--control stops the writes before they reach the group.
"""

import os
import time

import nbd

from harness.cluster import (
    CONTROLLERS, PAIR_NODES, SHELF_LOG_SETTINGS, SHELVES, STALL_TOLERANT_SETTINGS)
from harness.gateway import Gateway
from harness.log_damage import (VOLUME, WRITE_OFFSET, find_last_write, overwrite_file_range,
                                restore_journal, save_journals, wait_for_online_pool)
from harness.moves import limit_checkpoints
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import SECTOR_SIZE
from harness.waiting import wait_until

FIRST_DATA = b"f" * (256 << 10)  # An eighth of each pool's 2 MiB of the journal.
LATER_DATA = b"n" * (64 << 10)
LATER_WRITE_COUNT = 16 if IS_CONTROL else 27
WRITE_TIMEOUT_SECONDS = 15


def try_write(handle, data, offset):
    """Return False if the write waits for journal space until WRITE_TIMEOUT_SECONDS."""
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)
    deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return False
        handle.poll(100)
    return True


def run_case():
    settings = {"checkpoint.interval": "1h", **STALL_TOLERANT_SETTINGS}
    with start_manual_cluster(settings | SHELF_LOG_SETTINGS, journal_size="4M") as cluster:
        cluster.create_volume(VOLUME)
        with Gateway(cluster, [VOLUME]) as gateway:
            handle = gateway.connect(VOLUME)
            handle.pwrite(b"o" * SECTOR_SIZE, 0)
            save_journals(cluster)
            handle.pwrite(FIRST_DATA, WRITE_OFFSET)
            wait_until(lambda: cluster.get_pool()["journal_used_bytes"] < len(LATER_DATA),
                       "the first write is checkpointed")
            locations = find_last_write(cluster, len(FIRST_DATA))
            limit_checkpoints(cluster, "pair0", "1")
            for index in range(LATER_WRITE_COUNT):
                if not try_write(handle, LATER_DATA, (4 << 20) + index * len(LATER_DATA)):
                    break
            print("journal_used_bytes:", cluster.get_pool()["journal_used_bytes"])
            cluster.run_dev("pause", *PAIR_NODES)
            gateway.process.kill()
        cluster.run_dev("kill", *PAIR_NODES)
        for controller in CONTROLLERS:
            restore_journal(cluster, controller, is_rebooted=True)
        for path, offset in locations.values():
            sector_index = (offset + len(FIRST_DATA)) // SECTOR_SIZE
            overwrite_file_range(path, sector_index * SECTOR_SIZE, os.urandom(SECTOR_SIZE))
        limit_checkpoints(cluster, "pair0", "0")
        cluster.run_dev("start", *SHELVES, *CONTROLLERS)
        pool = wait_for_online_pool(cluster, 10)
        return ("the journal has a gap" in pool["reason"],
                f"the pool is {pool['state']}: {pool['reason']}")


run_script(run_case)
