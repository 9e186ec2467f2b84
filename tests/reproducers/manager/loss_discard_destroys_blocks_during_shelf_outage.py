# Extended: it takes over a minute.
"""`loss discard` gives up only the unreadable blocks that keep a checkpoint from succeeding.

One row is damaged beyond parity, which blocks no checkpoint. In the nearly full pool, one shelf
stops, and sectors of another go bad. Garbage collection cannot move the blocks that need the absent
shelf, so checkpoints lack free segments. `loss discard` is accepted, but writes go on waiting. When
the shelf returns, the checkpoint succeeds, and destroys the row's blocks. These stay unreadable
after the row's original bytes are put back.

--control leaves `loss discard` out: the checkpoint succeeds too, and every block returns.
"""

import os
import threading
import time

from harness.damaged_pool import BLOCK_SIZE, DATA_KIND, SETTINGS, VOLUME, DamagedPool
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB
from harness.waiting import wait_until

FILLER_SIZE = 46 * MIB
DAMAGED_SHELF = "pair0-shelf1"
STOPPED_SHELF = "pair0-shelf0"


def damage_and_overwrite(pool, handle, stop_event):
    """Each round keeps one damaged block of every 16 in the segments of the previous round."""
    all_paths = pool.paths
    for index in range(1, 16):
        if stop_event.is_set():
            return
        rows = pool.find_rows(DATA_KIND, lambda tag: tag[3] % 16 == index - 1 and tag[2] > 2)
        pool.paths = [path for path in all_paths if path.parent.name == DAMAGED_SHELF]
        pool.damage_rows(rows)
        pool.paths = all_paths
        for offset in range(0, FILLER_SIZE, 16 * BLOCK_SIZE):
            if not stop_event.is_set():
                handle.pwrite(os.urandom((16 - index) * BLOCK_SIZE), offset + index * BLOCK_SIZE)


def lacks_segments(pool):
    return "segments" in pool.get_status()["checkpoint_obstacle"]


def wait_for_end_of_attempt(cluster):
    """Return when a repeated checkpoint attempt has no further segment to collect.

    After an earlier discard, the attempt waits for the shelf, and then succeeds without a loss.
    """
    log_path = cluster.directory / "log" / "pair0-a.log"

    def is_attempt_ending():
        _, separator, attempt_log = log_path.read_text().rpartition("writes wait until")
        last_lines = attempt_log.splitlines()[-2:]
        return separator and sum("checkpoint rolled back" in line for line in last_lines) == 2

    wait_until(is_attempt_ending, "a checkpoint attempt has tried every segment", 120,
               interval=0.01)


def run_case():
    settings = {**SETTINGS, "store.map_cache_size": "0"}
    with start_cluster(pool_size="64M", journal_size="8M", settings=settings) as cluster:
        cluster.create_volume(VOLUME, "16M")
        cluster.create_volume("filler", str(FILLER_SIZE))
        with Gateway(cluster, [VOLUME, "filler"]) as gateway:
            pool = DamagedPool(cluster, gateway.connect(VOLUME))
            pool.damage_lost_block()
            cluster.run("disk", "scrub", pool.name)
            wait_until(pool.list_reported_blocks, "the blocks of the row are listed")
            handle = gateway.connect("filler")
            for offset in range(0, FILLER_SIZE, MIB):
                handle.pwrite(os.urandom(MIB), offset)
            pool.wait_for_checkpoint()
            cluster.run_dev("kill", STOPPED_SHELF)

            stop_event = threading.Event()
            writer = threading.Thread(target=damage_and_overwrite, args=(pool, handle, stop_event),
                                      daemon=True)
            writer.start()
            wait_until(lambda: lacks_segments(pool), "checkpoints lack segments", 120)
            if not IS_CONTROL:
                wait_for_end_of_attempt(cluster)
                result = cluster.run("loss", "discard", pool.name, "--yes", expected_status=None)
                print(f"loss discard exits with {result.returncode}: {result.stderr}")
            time.sleep(3)
            print("checkpoints still lack segments:", lacks_segments(pool))
            stop_event.set()
            cluster.run_dev("start", STOPPED_SHELF)
            wait_until(lambda: not writer.is_alive(), "the writes complete", 60)
            pool.wait_for_checkpoint()

            pool.restore_rows()
            losses = cluster.run_json("loss", "list")["losses"]
            print("destroyed:", [(loss["volume"], loss["offset"]) for loss in losses
                                 if loss["cause"] == "destroyed"])
            count = len(pool.list_unreadable_blocks())
            return count > 0, f"{count} blocks are unreadable after the row was restored"


run_script(run_case)
