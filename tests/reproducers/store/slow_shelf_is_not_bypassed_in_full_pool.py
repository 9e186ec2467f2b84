# Extended: its pause limit assumes a machine that is not overloaded.
"""One slow shelf is bypassed, and must not pause hosts for over 15 s.

The bypass writes narrow stripes, and ends once live blocks fill half of the segments. The pool then
runs at the slow shelf's rate, although it would run at full speed with that shelf stopped.
pair0-shelf0 slows to 128 KiB/s for the pool. An imaging host fills 90% of the pool with 8 writes of
1 MiB in flight, beside a database with one write of 8 KiB.

--control stops the shelf instead.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.gateway import Gateway
from harness.pairs import throttle_shelves
from harness.pause_writers import RandomWriter
from harness.reproducer import IS_CONTROL, PAUSE_LIMIT_SECONDS, run_script, start_cluster
from harness.units import KIB, MIB

STREAM_COUNT = 8
IMAGES_MIB = 456


def write_images(handle, first_index, durations):
    data = os.urandom(MIB)
    for index in range(first_index, IMAGES_MIB, STREAM_COUNT):
        start_time = time.monotonic()
        handle.pwrite(data, index * MIB)
        durations.append(time.monotonic() - start_time)
        if max(durations) > PAUSE_LIMIT_SECONDS:
            return


def check_pause():
    with start_cluster(pool_size="512M", journal_size="16M") as cluster:
        cluster.create_volume("images", f"{IMAGES_MIB}M")
        cluster.create_volume("records", "8M")
        with Gateway(cluster, ["images", "records"]) as gateway:
            database, durations = RandomWriter(gateway, "records", 8 * KIB, rate=10), []
            if IS_CONTROL:
                cluster.run_dev("kill", "pair0-shelf0")
            else:
                throttle_shelves(cluster, "256K", ["pair0-shelf0"])
            with ThreadPoolExecutor(STREAM_COUNT) as executor:
                futures = [
                    executor.submit(write_images, gateway.connect("images"), index, durations)
                    for index in range(STREAM_COUNT)]
                while not all(future.done() for future in futures):
                    if max(durations, default=0) > PAUSE_LIMIT_SECONDS:
                        throttle_shelves(cluster, "0")
                    time.sleep(0.2)
            for future in futures:
                future.result()
            database_pause = database.get_longest_pause()
    return max(durations) > PAUSE_LIMIT_SECONDS, (
        f"within {len(durations)} MiB, the longest write took {max(durations):.1f} s for the"
        f" imaging host and {database_pause:.1f} s for the database")


run_script(check_pause)
