"""A `takeover --from-disk-log` that exits with 1 does not end a later wait for the partner.

Without journal.sync, all nodes crash after a write, and the owner's journal is restored from a
copy. Only the owner starts, so the command fails: no shelf answers. The operator then starts the
shelves and, 3 s later, the partner. The owner has kept the failed command's flag, serves the old
data without waiting, and overwrites the partner's journal. `status` never showed the wait.

--control leaves the failed command out.
"""

import time

from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS
from harness.log_damage import (OWNER, PARTNER, VOLUME, check_acknowledged_write, restore_journal,
                                write_and_pause_nodes)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE

OLD_DATA, NEW_DATA = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


def run_case():
    with start_manual_cluster({"journal.sync": "false"}) as cluster:
        cluster.create_volume(VOLUME)
        write_and_pause_nodes(cluster, OLD_DATA, NEW_DATA, (*CONTROLLERS, *WATCHDOGS))
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS, *SHELVES)
        restore_journal(cluster, OWNER, is_rebooted=False)
        cluster.run_dev("start", OWNER, WATCHDOGS[0])
        if not IS_CONTROL:
            print(cluster.run("takeover", PARTNER, "--from-disk-log", expected_status=1).stderr)
        cluster.run_dev("start", *SHELVES)
        time.sleep(3)
        cluster.run_dev("start", PARTNER, WATCHDOGS[1])
        return check_acknowledged_write(cluster, NEW_DATA)


run_script(run_case, attempt_count=2)
