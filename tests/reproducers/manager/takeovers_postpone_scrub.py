"""A pool is scrubbed once in each scrub.interval.

With an interval of 10 s, the pool changes its owner every 4 s. Each change restarts the interval,
so no scrub completes in 24 s, and latent damage stays undetected.

--control leaves the takeovers and givebacks out.
"""

import time

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster

SCRUB_INTERVAL_SECONDS = 10
OWNERSHIP_SECONDS = 4
OWNER_CHANGE_COUNT = 6


def get_scrub_count(cluster):
    return cluster.wait_for_pools("pair0-a", state="online")[0]["completed_scrub_count"]


def run_case():
    settings = {"scrub.interval": f"{SCRUB_INTERVAL_SECONDS}s", "giveback.automatic": "false",
                **STALL_TOLERANT_SETTINGS}
    with start_cluster(settings=settings) as cluster:
        with Gateway(cluster, [cluster.create_volume("data", "4M")]) as gateway:
            gateway.connect("data").pwrite(b"d" * 4096, 0)
        initial_count = get_scrub_count(cluster)
        for index in range(OWNER_CHANGE_COUNT):
            cluster.wait_for_pools(takeover_possible=True)
            if not IS_CONTROL:
                cluster.run("giveback" if index % 2 else "takeover", "pair0-a")
            time.sleep(OWNERSHIP_SECONDS)
        scrub_count = get_scrub_count(cluster) - initial_count
        return scrub_count == 0, (
            f"{scrub_count} scrubs completed in {OWNER_CHANGE_COUNT * OWNERSHIP_SECONDS} s")


run_script(run_case)
