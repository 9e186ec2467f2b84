"""Without journal.sync, a restored old journal is recognized, and only --accept-data-loss rolls
back.

Case: both controllers crash right after a write is acknowledged. The owner's journal is restored
from a copy that was taken after the last checkpoint and before that write. The partner's journal is
intact and has the write, and the partner starts 3 s after the owner. The pool serves the previous
data, and the resync overwrites the partner's copy.

--both restores both journals, and starts the controllers together.
--control leaves the restore out.
"""

import sys
import time

from harness.cluster import CONTROLLERS, WATCHDOGS
from harness.log_damage import (OWNER, PARTNER, VOLUME, check_acknowledged_write, restore_journal,
                                write_and_pause_nodes)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE

OLD_DATA, NEW_DATA = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


def run_case():
    restores_both = "--both" in sys.argv
    with start_manual_cluster({"journal.sync": "false"}) as cluster:
        cluster.create_volume(VOLUME)
        write_and_pause_nodes(cluster, OLD_DATA, NEW_DATA, (*CONTROLLERS, *WATCHDOGS))
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
        if not IS_CONTROL:
            for controller in CONTROLLERS if restores_both else [OWNER]:
                restore_journal(cluster, controller, is_rebooted=False)
        cluster.run_dev("start", OWNER, WATCHDOGS[0])
        time.sleep(0 if restores_both else 3)
        cluster.run_dev("start", PARTNER, WATCHDOGS[1])
        time.sleep(3)
        return check_acknowledged_write(cluster, NEW_DATA)


run_script(run_case, attempt_count=3)
