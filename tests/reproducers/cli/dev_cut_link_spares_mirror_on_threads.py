# Known issue: shows in every run.
"""`dev cut-link` does not cut a mirror whose two ends have been on log threads.

Trigger: controllers with two log threads per pool, a burst of writes, and then `dev cut-link`.
Effect: the heartbeats stop, but the mirror stays `in_sync` and carries further writes. A drill or
test of a rolling failure under load therefore never gets a stale mirror.
Cause: a connection that moves to a thread leaves its CuttableStream for good. find_inner_stream()
(src/daemon/nodes/cuttable_network.cc) relies on the other end for later cuts, but that moves too.
--control sets threads.mode = "never".
"""

from harness.attachment import Attachment, fill_blocks
from harness.reproducer import IS_CONTROL, SetupError, run_script, start_manual_cluster
from harness.waiting import poll_until

SETTINGS = {"threads.mode": "never" if IS_CONTROL else "always", "journal.sync": "false",
            "detection.peer_timeout": "3s", "watchdog.hang_timeout": "5s"}


def run_case():
    with start_manual_cluster(SETTINGS, journal_size="256M") as cluster:
        handle = Attachment(cluster, cluster.create_volume("data")).handle
        for version in range(2):
            fill_blocks(handle, 16384, version)
        if cluster.get_pool()["mirror_state"] != "in_sync":
            raise SetupError("the mirror was lost before the cut")
        cluster.run_dev("cut-link", "pair0")
        if poll_until(lambda: cluster.get_pool()["mirror_state"] == "stale", 15):
            return False, "the mirror is stale"
        fill_blocks(handle, 64)
        return True, f"15 s after the cut, the mirror is {cluster.get_pool()['mirror_state']}"


if __name__ == "__main__":
    run_script(run_case)
