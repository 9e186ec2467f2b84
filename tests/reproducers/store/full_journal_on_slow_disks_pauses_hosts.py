# Known issue: shows in some runs.
"""A full journal must not push the pause of a takeover past 15 s.

The shelves write 128 KiB/s for each pool, and 16 closed loops with sixteen 8 KiB writes each keep
the journal full. Then the owner crashes. --control leaves the shelves at full speed.
"""

import time

from harness.gateway import Gateway
from harness.pairs import get_journal_fill, throttle_shelves
from harness.pause_writers import RandomWriter
from harness.reproducer import IS_CONTROL, PAUSE_LIMIT_SECONDS, run_script, start_cluster
from harness.units import KIB


def check_pause():
    with start_cluster(pool_size="512M", journal_size="32M") as cluster:
        volumes = [cluster.create_volume(f"data{index}", "16M") for index in range(16)]
        with Gateway(cluster, volumes) as gateway:
            throttle_shelves(cluster, "0" if IS_CONTROL else "256K")
            writers = [
                RandomWriter(gateway, volume, 8 * KIB, depth=16, rate=20 if IS_CONTROL else None)
                for volume in volumes
            ]
            time.sleep(5 if IS_CONTROL else 25)
            fill, earlier_pause = get_journal_fill(cluster), max(
                writer.get_longest_pause() for writer in writers
            )
            cluster.run_dev("kill", "pair0-a-watchdog", "pair0-a")
            time.sleep(10 if IS_CONTROL else 45)
            pause = max(writer.get_longest_pause() for writer in writers)
            throttle_shelves(cluster, "0")
    return (
        pause > PAUSE_LIMIT_SECONDS,
        (
            f"the longest write took {earlier_pause:.1f} s before the crash, with the journal"
            f" {fill:.0%} full, and {pause:.1f} s in all"
        ),
    )


run_script(check_pause)
