"""A timed overlap of credentials ends on time, also while no manager runs.

The manager stops after `host rotate --overlap 14s`. A takeover 11 s later restarts the pool's
timer, so the old credential still writes 8 s after the overlap's end.

--control leaves the takeover out.
"""

import time

import nbd

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, run_script, start_cluster

OVERLAP_SECONDS = 14
TAKEOVER_DELAY_SECONDS = 11
TOLERANCE_SECONDS = 8  # A pool waits 3 s for a manager, and checks once a second.


def run_case():
    settings = {"giveback.automatic": "false", **STALL_TOLERANT_SETTINGS}
    with start_cluster(settings=settings) as cluster:
        cluster.wait_for_pools(takeover_possible=True)
        old_host = register_host(cluster, "db1", cluster.create_volume("records", "4M"))
        with Gateway(old_host, ["records"]) as gateway:
            handle = gateway.connect("records")
            handle.pwrite(bytes(512), 0)
            cluster.run("host", "rotate", "db1", "--overlap", f"{OVERLAP_SECONDS}s", "--output",
                        cluster.directory / "new.toml")
            check_time = time.monotonic() + OVERLAP_SECONDS + TOLERANCE_SECONDS
            cluster.run_dev("kill", "manager")
            time.sleep(TAKEOVER_DELAY_SECONDS)
            if not IS_CONTROL:
                cluster.wait_for_pools(takeover_possible=True)
                cluster.run_dev("kill", "pair0-a")
                cluster.wait_for_pools(state="online", current_owner="pair0-b")
                # A gateway reports a refusal only once both controllers have refused it.
                cluster.run_dev("start", "pair0-a")
            time.sleep(max(0, check_time - time.monotonic()))
            try:
                handle.pwrite(bytes(512), 0)
            except nbd.Error as error:
                return False, f"the old credential's write fails with {error.errno}"
        return True, f"the old credential writes {TOLERANCE_SECONDS} s after the overlap's end"


run_script(run_case)
