"""`takeover A --accept-data-loss` reports each pool that it rolls back.

Without journal.sync, both controllers crash after a write, and pair0-a's journal is restored from a
copy. The operator accepts the loss for the pools of pair0-b. By docs/runbook.md, the command then
only names pair0-a's own pool, so that pair0-b's journal can still save it. Instead it serves that
pool's old data without reporting a rollback, and the resync overwrites the write.

--control leaves the command out.
"""

import time

from harness.cluster import CONTROLLERS, WATCHDOGS
from harness.log_damage import (OWNER, PARTNER, VOLUME, check_acknowledged_write, restore_journal,
                                write_and_pause_nodes)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE

OLD_DATA, NEW_DATA = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


def run_case():
    with start_manual_cluster({"journal.sync": "false"}) as cluster:
        cluster.create_volume(VOLUME)
        write_and_pause_nodes(cluster, OLD_DATA, NEW_DATA, (*CONTROLLERS, *WATCHDOGS))
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
        restore_journal(cluster, OWNER, is_rebooted=False)
        cluster.run_dev("start", OWNER, WATCHDOGS[0])
        time.sleep(2)
        if not IS_CONTROL:
            result = cluster.run("takeover", PARTNER, "--accept-data-loss", expected_status=None)
            print(f"status {result.returncode}: {result.stdout}")
            if f"{OWNER}-pool0 was rolled back" in result.stdout:
                return False, "the command has reported the rollback"
        cluster.run_dev("start", PARTNER, WATCHDOGS[1])
        return check_acknowledged_write(cluster, NEW_DATA)


run_script(run_case, attempt_count=2)
