# Extended: it measures pauses for 45 s.
"""One slow shelf pauses hosts for over 15 s, if another has been slow just before.

Trigger: default settings, and a pool that is under a tenth full. pair0-shelf0 is slow until it is
bypassed, and then has its full speed again. 1 s later, pair0-shelf2 slows to 128 KiB/s for the
pool. At no time is more than one shelf slow. A host has 8 writes of 1 MiB in flight.

Effect: pair0-shelf0 stays `slow`, so pair0-shelf2 is not bypassed. Checkpoints run at its rate, the
journal fills, and writes take over 15 s, although two shelves are sound.

Cause: SlowDiskProber::probe_disk() (src/store/stripes/slow_disk_prober.cc) waits for the same
probe on every other shelf, so each of the five probes of each recovered disk takes as long as on
the newly slow shelf. Until then, DiskTable::can_leave_out() (disk_table.cc) refuses a bypass.

--control waits until pair0-shelf0 is in use again before pair0-shelf2 slows.
"""

import time

from harness.gateway import Gateway
from harness.pairs import throttle_shelves
from harness.pause_writers import RandomWriter
from harness.reproducer import IS_CONTROL, PAUSE_LIMIT_SECONDS, run_script, start_cluster
from harness.units import MIB
from harness.waiting import poll_until, wait_until

SLOW_RATE = "256K"
OBSERVATION_SECONDS = 45


def list_slow_disks(cluster):
    return [disk["name"] for disk in cluster.list_disks()
            if disk["state"] != "online" and "pair0-a-pool0" in disk["name"]]


def run_case():
    with start_cluster(pool_size="512M", journal_size="16M") as cluster:
        with Gateway(cluster, [cluster.create_volume("images", "32M")]) as gateway:
            writer = RandomWriter(gateway, "images", MIB, depth=8, rate=8)
            throttle_shelves(cluster, SLOW_RATE, ["pair0-shelf0"])
            wait_until(lambda: len(list_slow_disks(cluster)) == 2, "pair0-shelf0 is bypassed")
            time.sleep(5)
            throttle_shelves(cluster, "0", ["pair0-shelf0"])
            time.sleep(1)
            if IS_CONTROL:
                wait_until(lambda: not list_slow_disks(cluster), "pair0-shelf0 is in use again")
            writer.stop()
            writer.thread.join()
            print(f"with pair0-shelf0 slow, the longest pause was {writer.longest_pause:.1f} s")

            writer = RandomWriter(gateway, "images", MIB, depth=8)
            throttle_shelves(cluster, SLOW_RATE, ["pair0-shelf2"])
            poll_until(lambda: writer.get_longest_pause() > 2 * PAUSE_LIMIT_SECONDS,
                       OBSERVATION_SECONDS)
            pause_seconds, slow_disks = writer.get_longest_pause(), list_slow_disks(cluster)
            throttle_shelves(cluster, "0", ["pair0-shelf2"])
            writer.stop()
            writer.thread.join()
    return pause_seconds > PAUSE_LIMIT_SECONDS, (
        f"with pair0-shelf2 slow, the longest pause is {pause_seconds:.1f} s, after "
        f"{writer.write_count} writes; bypassed disks: {slow_disks}")


if __name__ == "__main__":
    run_script(run_case)
