"""A pool stops serving once a node shows an acknowledged write that it lacks.

Without journal.sync, both controllers crash after a write, and the owner's journal is restored from
a copy. The pool waits for the partner, and an operator ends the wait with --from-disk-log, against
the advice of `status`. The partner then returns with the write, and the resync overwrites it.

--control leaves the restore out.
"""

import functools
import time

from harness.cluster import CONTROLLERS, WATCHDOGS
from harness.log_damage import (OWNER, PARTNER, VOLUME, check_acknowledged_write, read_volume,
                                restore_journal, write_and_pause_nodes)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE

OLD_DATA, NEW_DATA = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


def wait_for_refusal_or_resync(cluster):
    """Return True if the pool reports the missing write before its mirror is in sync."""
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        pool = cluster.get_pool()
        if pool["state"] == "offline" and "lacks a committed write" in pool["reason"]:
            return True
        if pool["state"] == "online" and pool["mirror_state"] == "in_sync":
            return False
        time.sleep(0.1)
    raise TimeoutError(f"the pool is neither refused nor in sync: {pool}")


def run_case(reports):
    if reports:  # An earlier attempt has preceded the next mailbox record.
        return False, reports[0]
    with start_manual_cluster({"journal.sync": "false"}) as cluster:
        cluster.create_volume(VOLUME)
        write_and_pause_nodes(cluster, OLD_DATA, NEW_DATA, (*CONTROLLERS, *WATCHDOGS))
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
        if not IS_CONTROL:
            restore_journal(cluster, OWNER, is_rebooted=False)
        cluster.run_dev("start", OWNER, WATCHDOGS[0])
        cluster.run("takeover", PARTNER, "--from-disk-log", expected_status=None)
        cluster.run_dev("start", PARTNER, WATCHDOGS[1])
        if not wait_for_refusal_or_resync(cluster):
            return check_acknowledged_write(cluster, NEW_DATA)
        report = cluster.run("takeover", OWNER, "--accept-data-loss").stdout
        cluster.wait_for_pools(OWNER, state="online", mirror_state="in_sync")
        reports.append(report)
        is_readable = read_volume(cluster, BLOCK_SIZE) == OLD_DATA
        return IS_CONTROL or not is_readable or "rolled back" not in report, report


run_script(functools.partial(run_case, []), attempt_count=3)
