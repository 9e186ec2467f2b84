# Known issue: shows in some runs.
# Extended: it takes over a minute.
"""`loss discard` lets checkpoints resume, also while one shelf restarts repeatedly.

Rows are damaged beyond parity on all shelves, until checkpoints lack segments. One shelf then
restarts about once a second. `loss discard` is accepted, but an attempt of the checkpoint discards
nothing if a disk's state has changed during it. Writes wait until the restarts end.

--control leaves the restarts out.
"""

import random
import threading
import time

from harness.damaged_pool import BLOCK_SIZE, CONTENTS, DATA_KIND, SETTINGS, VOLUME, DamagedPool
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until

SHELF = "pair0-shelf0"
SHELF_UPTIME_SECONDS = 0.7
DISCARD_TIMEOUT_SECONDS = 30
MIN_FAILED_ATTEMPT_COUNT = 3


def damage_and_overwrite(pool, stop_event):
    """Each round keeps one damaged block of every 16 in the segments of the previous round."""
    generator = random.Random(4)
    for index in range(1, 16):
        if stop_event.is_set():
            return
        pool.damage_rows(pool.find_rows(DATA_KIND, lambda tag: tag[3] % 16 == index - 1))
        for offset in range(0, len(CONTENTS), 16 * BLOCK_SIZE):
            pool.write(offset + index * BLOCK_SIZE, generator.randbytes((16 - index) * BLOCK_SIZE))


def count_failed_attempts(cluster):
    return cluster.read_logs()["pair0-a"].count("writes wait until a checkpoint succeeds")


def restart_shelf(cluster):
    if not IS_CONTROL:
        cluster.run_dev("kill", SHELF)
        cluster.run_dev("start", SHELF)
    time.sleep(SHELF_UPTIME_SECONDS)


def run_case():
    threading.excepthook = lambda _: None  # Blocked writes fail when the gateway stops.
    settings = {**SETTINGS, "store.map_cache_size": "0"}
    with start_cluster(pool_size="24M", journal_size="8M", settings=settings) as cluster:
        cluster.create_volume(VOLUME)
        with Gateway(cluster, [VOLUME]) as gateway:
            pool = DamagedPool(cluster, gateway.connect(VOLUME))
            stop_event = threading.Event()
            threading.Thread(target=damage_and_overwrite, args=(pool, stop_event),
                             daemon=True).start()

            def is_blocked():
                return bool(pool.get_status()["checkpoint_obstacle"])

            wait_until(lambda: count_failed_attempts(cluster) >= MIN_FAILED_ATTEMPT_COUNT
                       and is_blocked(), "checkpoints fail repeatedly", 120)
            stop_event.set()
            for _ in range(3):
                restart_shelf(cluster)
            cluster.run("loss", "discard", pool.name, "--yes")
            start_time = time.monotonic()
            while is_blocked() and time.monotonic() - start_time < DISCARD_TIMEOUT_SECONDS:
                restart_shelf(cluster)
            has_bug, duration = is_blocked(), time.monotonic() - start_time
            wait_until(lambda: not is_blocked(), "a checkpoint succeeds without restarts", 60)
            return has_bug, (f"checkpoints fail {duration:.0f} s after the discard: {has_bug}; "
                             f"one succeeded after {time.monotonic() - start_time:.0f} s")


run_script(run_case)
