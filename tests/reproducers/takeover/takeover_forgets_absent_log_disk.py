# Extended: it depends on real time, and tests/unit/simulator covers the bug.
"""After a power loss just after a takeover, the pool waits for a shelf that was long down.

docs/takeover.md says that "a log disk that was already absent does not count".

Trigger: default settings. One shelf has been down for 5 s. The owner loses power, and its partner
does so within 100 ms of its takeover, as when one rack's feeds fail in turn. Both boot again.

Effect: the pool stays offline until an operator runs `takeover --from-disk-log`, although every
machine that lost power runs again, and no epoch since the shelf's failure has written to it.

Cause: make_ownership_record() (src/ha/ownership_record.cc) clears excluded_log_shelf_mask, and
Replicator::record_absent_log_disks() (src/ha/mirror/replicator.cc) sets it again only after
one detection.heartbeat_interval.

--control lets the partner run for 1 s after its takeover.
"""

import os
import signal
import time

from harness.attachment import Attachment
from harness.cluster import CONTROLLERS, POOL, STALL_TOLERANT_SETTINGS, WATCHDOGS
from harness.machines import change_boot_id
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE
from harness.waiting import poll_until, wait_until

OWNER, PARTNER = CONTROLLERS


def count_takeovers(cluster):
    return sum(POOL in line and "took the pool" in line
               for line in cluster.read_log(PARTNER).splitlines())


def run_case():
    with start_manual_cluster(STALL_TOLERANT_SETTINGS) as cluster:
        attachment = Attachment(cluster, cluster.create_volume("data"))
        cluster.run_dev("kill", "pair0-shelf2")
        for _ in range(50):
            attachment.handle.pwrite(b"n" * BLOCK_SIZE, 0)
            time.sleep(0.1)
        cluster.wait_for_pool(mirror_state="in_sync", current_owner=OWNER)
        partner_process_id = cluster.get_process_id(PARTNER)
        takeover_count = count_takeovers(cluster)
        os.kill(cluster.get_process_id(OWNER), signal.SIGKILL)
        wait_until(lambda: count_takeovers(cluster) > takeover_count, "a takeover", interval=0.002)
        time.sleep(1 if IS_CONTROL else 0.02)
        os.kill(partner_process_id, signal.SIGKILL)
        cluster.run_dev("kill", *WATCHDOGS)
        change_boot_id(cluster)
        cluster.run_dev("start", *CONTROLLERS, *WATCHDOGS)
        if poll_until(lambda: cluster.get_pool()["state"] == "online", 20, 0.2):
            return False, "the pool is online"
        return True, f"the pool is offline after 20 s: {cluster.get_pool()['reason']}"


if __name__ == "__main__":
    run_script(run_case, attempt_count=3)
