"""An empty controller allocates local logs that its pools never use, and cannot start.

Trigger: the pools use the disk log under journal.log = "auto", as every upgraded pool does. A
controller's file system holds its journal with 30% to spare. The controller is replaced as in
docs/runbook.md, with an empty directory on such a file system.

Effect: the first pool's local log takes the space of the second pool's journal region. The
controller exits with `No space left on device`, also at each further start, so the pair has no
partner. The message names only the journal, which would fit.

Cause: Coordinator::Coordinator() (src/ha/coordinator.cc) takes an empty journal for a new pool,
and allocates the local log before it has read the mailbox, and before the other regions exist.

--control keeps the controller's journal, on the same file system.
"""

import shutil

from harness.reproducer import IS_CONTROL, SetupError, run_script, start_manual_cluster
from harness.small_file_system import mount_file_system
from harness.waiting import poll_until

CONTROLLER, WATCHDOG = "pair0-b", "pair0-b-watchdog"


def run_case():
    with start_manual_cluster({"journal.log": "shelves"}, journal_size="64M") as cluster:
        cluster.edit_config(r'^log = "shelves"', 'log = "auto"')
        cluster.run("rolling-restart")
        if any(pool["log_location"] != "shelves" for pool in cluster.get_pools()):
            raise SetupError("a pool has changed to local logs")
        cluster.run("takeover", CONTROLLER)
        cluster.run_dev("kill", WATCHDOG, CONTROLLER)
        former_path = mount_file_system(cluster, CONTROLLER, "ext4", size_mib=96)
        if IS_CONTROL:
            shutil.copy(former_path / "journal", cluster.directory / CONTROLLER)
        for _ in range(2):
            cluster.run_dev("start", CONTROLLER, WATCHDOG, expected_status=None)
        if poll_until(lambda: all(pool["mirror_state"] == "in_sync" and pool["takeover_possible"]
                                  for pool in cluster.get_pools()), 15):
            return False, "the replacement is in sync"
        print({path.name: path.stat().st_size
               for path in (cluster.directory / CONTROLLER).iterdir() if path.is_file()})
        return True, cluster.read_log(CONTROLLER).splitlines()[-1]


if __name__ == "__main__":
    run_script(run_case)
