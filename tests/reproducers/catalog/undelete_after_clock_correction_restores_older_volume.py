# Extended: it steps clocks in real time, and the simulator tests the ages of deletions.
"""After the clock is set back, `volume undelete` restores an earlier volume of the name.

Trigger: a volume is deleted while the owner's clock is an hour ahead. The clock is corrected, and a
new volume of that name is created in another pool, written, and deleted by mistake.
Effect: `volume undelete` prints "this is the last of 2 deleted volumes", and returns the first
one's data. The second one is purged when its retention ends.
--control leaves the clock unchanged.
"""

import time

from harness.cluster import CONTROLLERS, get_output
from harness.generated_site import make_clock_prefix
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.script_sites import read_volume, write_volume


def restart_with_clock(cluster, nodes):
    """Restart nodes under libfaketime, and return a function that sets their offset in seconds."""
    offset_path = cluster.directory / "clock-offset"

    def set_clock_offset(offset_seconds):
        temporary_path = offset_path.with_suffix(".new")
        temporary_path.write_text(f"{int(offset_seconds):+d}\n")
        temporary_path.replace(offset_path)

    set_clock_offset(0)
    watchdogs = [f"{node}-watchdog" for node in nodes]
    cluster.run_dev("kill", *watchdogs, *nodes)
    cluster.with_prefix(make_clock_prefix(offset_path)).run_dev("start", *nodes)
    cluster.run_dev("start", *watchdogs)
    cluster.wait_for_pools(takeover_possible=True)
    return set_clock_offset


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pool_size="64M")
    set_clock_offset = restart_with_clock(cluster, CONTROLLERS)
    for offset_seconds, controller, data in ((0 if IS_CONTROL else 3600, "pair0-a", b"old"),
                                             (0, "pair0-b", b"new")):
        set_clock_offset(offset_seconds)
        time.sleep(3)
        write_volume(cluster, cluster.create_volume("data", "4M", controller), data * 512)
        cluster.run("volume", "delete", "data")
    print(get_output(cluster.run("volume", "undelete", "data")))
    data = read_volume(cluster, "data", 512)[:3]
    return data != b"new", f"the undeleted volume holds {data}"


run_scenario(run_case)
