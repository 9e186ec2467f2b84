"""A timed overlap of credentials ends on time, also while no manager runs.

The manager and both controllers stop after `host rotate --overlap 6s`. The controllers start 8 s
after the overlap's end. The pool does not count that time, so the old credential still writes.

--control keeps the controllers running.
"""

import time

import nbd

from harness.cluster import CONTROLLERS, STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.journal_loss import stop_controllers
from harness.reproducer import IS_CONTROL, run_script, start_cluster

OVERLAP_SECONDS = 6
TOLERANCE_SECONDS = 8  # A pool waits 3 s for a manager, and checks once a second.


def run_case():
    with start_cluster(settings=STALL_TOLERANT_SETTINGS) as cluster:
        cluster.wait_for_pools(takeover_possible=True)
        old_host = register_host(cluster, "db1", cluster.create_volume("records", "4M"))
        with Gateway(old_host, ["records"]) as gateway:
            handle = gateway.connect("records")
            handle.pwrite(bytes(512), 0)
            cluster.run("host", "rotate", "db1", "--overlap", f"{OVERLAP_SECONDS}s", "--output",
                        cluster.directory / "new.toml")
            cluster.run_dev("kill", "manager")
            if not IS_CONTROL:
                stop_controllers(cluster, "pair0")
            time.sleep(OVERLAP_SECONDS + TOLERANCE_SECONDS)
            if not IS_CONTROL:
                cluster.run_dev("start", *CONTROLLERS)
            try:
                handle.pwrite(bytes(512), 0)
            except nbd.Error as error:
                return False, f"the old credential's write fails with {error.errno}"
        return True, f"the old credential writes {TOLERANCE_SECONDS} s after the overlap's end"


run_script(run_case)
