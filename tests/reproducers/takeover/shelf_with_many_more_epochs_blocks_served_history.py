# Known issue: shows in some runs.
"""If a shelf returns with a newer history, an operator can keep the history that was served last.

Both controllers and two shelves are restored from a copy, and acknowledge a write. The third shelf
returns with a history that had 36 more epochs. The pool stops with "no shelf majority" instead
of "the pool lacks a committed write", and `takeover --accept-data-loss` fails. That does not
happen if the partner takes the pool with the two served shelves before it reads the third one.

--control leaves the takeovers of the third shelf's history out.
--empty-shelf empties the third shelf before the command.
"""

import shutil
import sys
import time

from harness.cluster import CONTROLLERS, SHELVES
from harness.gateway import Gateway
from harness.log_damage import (OWNER, VOLUME, WRITE_OFFSET, copy_path, read_volume,
                                wait_for_online_pool)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE

LOST_DATA, SERVED_DATA = b"l" * BLOCK_SIZE, b"s" * BLOCK_SIZE
RESTORED_NODES = (*SHELVES[:2], *CONTROLLERS)


def write_and_checkpoint(cluster, data):
    cluster.wait_for_pools(state="online", mirror_state="in_sync")
    with Gateway(cluster, [VOLUME]) as gateway:
        gateway.connect(VOLUME).pwrite(data, WRITE_OFFSET)
    cluster.wait_for_pools(OWNER, journal_used_bytes=0)


def is_write_reported(pool):
    """Return True once both controllers report the missing write, so that the owner is final."""
    return pool["state"] == "offline" and pool["reason"].count("lacks a committed write") == 2


def wait_for_report(cluster, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not is_write_reported(pool := cluster.get_pool()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return pool


def run_case():
    with start_manual_cluster(pool_size="32M", journal_size="8M") as cluster:
        cluster.create_volume(VOLUME, "4M")
        cluster.run_dev("down")
        for node in RESTORED_NODES:
            copy_path(cluster.directory / node, cluster.directory / f"{node}.backup")
        cluster.run_dev("start", *SHELVES, *CONTROLLERS)
        write_and_checkpoint(cluster, LOST_DATA)
        for command in () if IS_CONTROL else ("takeover", "giveback") * 18:
            cluster.run(command, OWNER)
        cluster.run_dev("down")
        for node in RESTORED_NODES:
            copy_path(cluster.directory / f"{node}.backup", cluster.directory / node)
        cluster.run_dev("start", *RESTORED_NODES)
        write_and_checkpoint(cluster, SERVED_DATA)

        cluster.run_dev("start", SHELVES[2])
        if not is_write_reported(pool := wait_for_report(cluster, 15)):
            return True, f"the newer write is not reported: {pool['state']} {pool['reason']}"
        owner = pool["current_owner"]
        # "Two histories" in docs/runbook.md.
        cluster.run_dev("down")
        if "--empty-shelf" in sys.argv:
            shutil.rmtree(cluster.directory / SHELVES[2])
            (cluster.directory / SHELVES[2]).mkdir()
        cluster.run_dev("start", *SHELVES, owner)
        cluster.run("takeover", owner, "--accept-data-loss", "--timeout", "15s",
                    expected_status=None)
        cluster.run_dev("start", CONTROLLERS[1 - CONTROLLERS.index(owner)])
        pool = wait_for_online_pool(cluster, 5)
        if pool["state"] != "online":
            return True, f"the pool stays offline: {pool['reason']}"
        is_correct = read_volume(cluster, BLOCK_SIZE) == SERVED_DATA
        return not is_correct, f"the pool is online; it has the served write: {is_correct}"


run_script(run_case)
