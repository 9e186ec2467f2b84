# Known issue: shows in some runs.
"""A moving volume can be snapshotted, and a move between slow pools still ends.

A volume of 8 MiB moves between two pools with full journals, while it gets 400 KiB/s of writes and
a new snapshot every 3 s. The move counts as stuck after 90 s. The copy alone takes 40 s,
and the move ends after 100 to 160 s, the former with --no-snapshots. --control does not write
the moving volume.
"""

import sys
import threading
import time

from harness.gateway import Gateway
from harness.pairs import throttle_shelves
from harness.pause_writers import RandomWriter
from harness.reproducer import IS_CONTROL, run_script, start_cluster

TIMEOUT_SECONDS = 90


def rotate_snapshots(cluster, is_stopping):
    for number in range(100):
        cluster.run("snapshot", "create", f"data@s{number}", expected_status=None)
        if number >= 2:
            cluster.run("snapshot", "delete", f"data@s{number - 2}", expected_status=None)
        if is_stopping.wait(3):
            return


def check_move():
    with start_cluster(pool_size="512M", journal_size="16M") as cluster:
        volumes = [
            cluster.create_volume("data", "8M"),
            cluster.create_volume("source-load"),
            cluster.create_volume("destination-load", controller="pair0-b"),
        ]
        with Gateway(cluster, volumes) as gateway:
            gateway.connect("data").pwrite(b"x" * (8 << 20), 0)
            throttle_shelves(cluster, "1M")
            for volume in volumes[1:]:
                RandomWriter(gateway, volume, depth=32)
            if not IS_CONTROL:
                RandomWriter(gateway, "data", rate=100)
            time.sleep(8)
            is_stopping = threading.Event()
            thread = threading.Thread(
                target=lambda: "--no-snapshots" in sys.argv
                or rotate_snapshots(cluster, is_stopping)
            )
            thread.start()
            cluster.run("volume", "move", "data", "--to", "pair0-b", "--no-wait")
            start = time.monotonic()
            while (
                "data" in (listing := cluster.run("move", "list").stdout)
                and time.monotonic() < start + TIMEOUT_SECONDS
            ):
                time.sleep(1)
            duration = time.monotonic() - start
            is_stopping.set()
            throttle_shelves(cluster, "0")
            thread.join()
    print(listing)
    return (
        "data" in listing,
        f"the move {'was still running' if 'data' in listing else 'ended'} after {duration:.0f} s",
    )


run_script(check_move)
