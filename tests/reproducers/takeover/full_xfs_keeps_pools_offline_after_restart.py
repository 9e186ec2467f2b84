"""A controller on a full XFS cannot start, so no pool returns after both have restarted.

docs/checksums.md recommends XFS, where the journal "is allocated at startup and never needs more
space". The controller does serve with that file system full.

Trigger: default settings. Another file fills the XFS of one controller. Both controllers are then
killed and started again, as after a power loss.

Effect: that controller exits with `cannot create .../status: No space left on device`. With local
logs its partner waits for it, so all pools of the pair stay offline until an operator acts.

Cause: StatusPage::publish() (src/daemon/nodes/status_page.cc) removes the symbolic link `status`
and creates it again at each start, which XFS refuses without free blocks. serve_pools()
(src/daemon/nodes/daemons.cc) treats that as fatal, although only the watchdog needs the link.

--control does not fill the file system.
"""

import os

from harness.attachment import Attachment, write_bytes
from harness.cluster import CONTROLLERS, WATCHDOGS
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.small_file_system import fill_file_system, mount_file_system
from harness.units import MIB
from harness.waiting import poll_until

CONTROLLER, WATCHDOG = "pair0-b", "pair0-b-watchdog"


def run_case():
    with start_manual_cluster() as cluster:
        attachment = Attachment(cluster, cluster.create_volume("data"))
        cluster.run_dev("kill", WATCHDOG, CONTROLLER)
        mount_file_system(cluster, CONTROLLER, "xfs", size_mib=330)
        cluster.run_dev("start", CONTROLLER, WATCHDOG)
        cluster.wait_for_pools(mirror_state="in_sync", log_location="controllers")
        if not IS_CONTROL:
            fill_file_system(cluster.directory / CONTROLLER)
        write_bytes(attachment.handle, os.urandom(16 * MIB))
        cluster.wait_for_pools(mirror_state="in_sync", log_location="controllers")

        cluster.run_dev("pause", *WATCHDOGS)
        cluster.run_dev("pause", *CONTROLLERS)
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
        if not IS_CONTROL:
            fill_file_system(cluster.directory / CONTROLLER)
        cluster.run_dev("start", *CONTROLLERS, *WATCHDOGS, expected_status=None)
        if poll_until(lambda: all(pool["state"] == "online" for pool in cluster.get_pools()), 20):
            return False, "all pools are online"
        print(cluster.read_log(CONTROLLER).splitlines()[-1])
        return True, f"the pool is offline after 20 s: {cluster.get_pool()['reason']}"


if __name__ == "__main__":
    run_script(run_case)
