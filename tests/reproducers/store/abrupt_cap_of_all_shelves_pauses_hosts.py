# Extended: it takes over a minute.
"""Hosts see a storage failure as a short pause.

All shelves are capped abruptly, at 512 KiB/s for each pool, under closed loops: eight streams with
1 MiB in flight each, and one database with one write in flight. --control caps nothing.
"""

import time

from harness.gateway import Gateway
from harness.pairs import throttle_shelves
from harness.pause_writers import RandomWriter
from harness.reproducer import IS_CONTROL, PAUSE_LIMIT_SECONDS, run_script, start_cluster
from harness.units import KIB


def check_pause():
    with start_cluster(pool_size="512M", journal_size="128M") as cluster:
        volumes = [cluster.create_volume(f"data{index}", "32M") for index in range(9)]
        with Gateway(cluster, volumes) as gateway:
            database = RandomWriter(gateway, volumes[0])
            streams = [RandomWriter(gateway, volume, 256 * KIB, depth=4) for volume in volumes[1:]]
            time.sleep(3)
            throttle_shelves(cluster, "0" if IS_CONTROL else "1M")
            deadline = time.monotonic() + (5 if IS_CONTROL else 80)
            while (
                time.monotonic() < deadline
                and max(stream.get_longest_pause() for stream in streams) < 20
            ):
                time.sleep(0.5)
            pauses = database.get_longest_pause(), max(
                stream.get_longest_pause() for stream in streams
            )
            throttle_shelves(cluster, "0")
    return max(
        pauses
    ) > PAUSE_LIMIT_SECONDS, "longest writes: {:.1f} s (database) and {:.1f} s (stream)".format(
        *pauses
    )


run_script(check_pause)
