"""A pool stops serving once a node shows an acknowledged write that it lacks.

Without journal.sync, both controllers crash after a write, and the owner's journal is restored from
a copy. The pool waits for the partner, and an operator ends the wait with --from-disk-log, against
the advice of `status`. The partner then returns with the write, and the resync overwrites it.

--control leaves the restore out.
"""

import time

from known_case_support import (BLOCK_SIZE, CONTROLLERS, IS_CONTROL, OWNER, PARTNER, VOLUME,
                                check_acknowledged_write, restore_journal, run_script,
                                start_cluster, write_and_pause_nodes)

from harness.cluster import WATCHDOGS

OLD_DATA, NEW_DATA = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


def run_case():
    with start_cluster({"journal.sync": "false"}) as cluster:
        cluster.create_volume(VOLUME)
        write_and_pause_nodes(cluster, OLD_DATA, NEW_DATA, (*CONTROLLERS, *WATCHDOGS))
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
        if not IS_CONTROL:
            restore_journal(cluster, OWNER, is_rebooted=False)
        cluster.run_dev("start", OWNER, WATCHDOGS[0])
        cluster.run("takeover", PARTNER, "--from-disk-log", expected_status=None)
        cluster.run_dev("start", PARTNER, WATCHDOGS[1])
        time.sleep(3)
        return check_acknowledged_write(cluster, NEW_DATA)


run_script(run_case, attempt_count=3)
