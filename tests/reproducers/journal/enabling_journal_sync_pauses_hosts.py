# Known issue: shows in some runs.
# Extended: its set-up needs a minimum write rate.
"""A rolling restart stalls requests for at most 15 s.

The restart turns journal.sync on. The next owner copies the whole journal to the log disks before
its first commit, so hosts wait for a transfer that grows with the journal. A stream keeps the
journal 40% full, and each shelf receives 1.1 MB/s.

--control runs with journal.sync from the start.
"""

import subprocess
import time

from faults.isolated_pair import HOST, start_isolated_pair
from harness.cluster import SHELVES
from harness.gateway import Gateway
from harness.pairs import get_journal_fill
from harness.pause_writers import RandomWriter
from harness.reproducer import IS_CONTROL, PAUSE_LIMIT_SECONDS, run_script
from harness.units import KIB
from harness.waiting import wait_until


def check_pause():
    with start_isolated_pair(f"journal.sync = {str(IS_CONTROL).lower()}") as pair:
        cluster = pair.cluster
        cluster.create_volume("records", "8M")
        cluster.create_volume("images", "128M")
        with Gateway(pair.get_view(HOST), ["records", "images"]) as gateway:
            pair.throttle_shelves("2M")
            database = RandomWriter(gateway, "records", 8 * KIB)
            RandomWriter(gateway, "images", 256 * KIB, depth=4)
            wait_until(lambda: get_journal_fill(cluster) > 0.4, "the journal fills")
            for shelf in SHELVES:
                pair.network.limit_rate(shelf, 1_100_000)
            cluster.config_path.write_text(
                cluster.config_path.read_text().replace("sync = false", "sync = true"))
            restart = subprocess.Popen(cluster.make_command("rolling-restart"))
            deadline = time.monotonic() + 120
            while restart.poll() is None and time.monotonic() < deadline:
                if database.get_longest_pause() > PAUSE_LIMIT_SECONDS + 3:
                    break
                time.sleep(0.2)
            pause = database.get_longest_pause()
            restart.kill()
    return pause > PAUSE_LIMIT_SECONDS, f"the database's longest write took {pause:.1f} s"


run_script(check_pause)
