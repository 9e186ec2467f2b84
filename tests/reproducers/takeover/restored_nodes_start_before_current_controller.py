"""A restored journal or shelf is recognized through any reachable node that saw the newer state,
and only --accept-data-loss rolls back.

Case: the three shelves and pair0-a are restored from a backup that precedes a checkpointed write.
pair0-b has its current journal, and starts 3 s after them. The pool serves the previous data. It
goes on doing so after pair0-b has started and is reachable.

--control starts pair0-b first, so that the pool stays offline.
"""

import time

from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS
from harness.gateway import Gateway
from harness.log_damage import (OWNER, PARTNER, VOLUME, WRITE_OFFSET, check_acknowledged_write,
                                copy_path)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE

OLD_DATA, NEW_DATA = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE
RESTORED_NODES = (*SHELVES, OWNER)


def write_and_stop_pair(cluster, data):
    cluster.wait_for_pools(state="online", mirror_state="in_sync")
    with Gateway(cluster, [VOLUME]) as gateway:
        gateway.connect(VOLUME).pwrite(data, WRITE_OFFSET)
    time.sleep(2.5)
    cluster.run_dev("pause", *WATCHDOGS, *CONTROLLERS)
    cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS, *SHELVES)


def run_case():
    with start_manual_cluster() as cluster:
        cluster.create_volume(VOLUME)
        write_and_stop_pair(cluster, OLD_DATA)
        for node in RESTORED_NODES:
            copy_path(cluster.directory / node, cluster.directory / f"{node}.backup")
        cluster.run_dev("start", *SHELVES, *CONTROLLERS, *WATCHDOGS)
        write_and_stop_pair(cluster, NEW_DATA)
        for node in RESTORED_NODES:
            copy_path(cluster.directory / f"{node}.backup", cluster.directory / node)

        groups = [(*RESTORED_NODES, WATCHDOGS[0]), (PARTNER, WATCHDOGS[1])]
        for nodes in reversed(groups) if IS_CONTROL else groups:
            cluster.run_dev("start", *nodes)
            time.sleep(3)
        time.sleep(5)
        pool = cluster.get_pool()
        print({key: pool.get(key) for key in ("state", "mirror_state", "epoch", "reason")})
        return check_acknowledged_write(cluster, NEW_DATA, timeout_seconds=5)


run_script(run_case)
