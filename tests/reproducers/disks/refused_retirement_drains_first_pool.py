# Known issue: shows in every run.
"""`disk retire-shelf` is refused unless the other shelves hold each pool's capacity.

A pair has four shelves and two pools, and only the first pool fits on three shelves. The command
exits with 1 and says that the disks are too small, but has started the first pool's drain, and says
nothing of that. The pool rewrites all its data, and stays on three shelves.

Cause: retire_shelf() (src/manager/admin/shelf_operations.cc) commits the change for one pool
after the other, without checking all first.

--control gives both pools the larger capacity.
"""
import time

from harness.cluster import POOL, get_output
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, SetupError, run_script, start_cluster

SHELF = "pair0-shelf3"


def main():
    with start_cluster("--shelves", 4, pool_size="64M") as cluster:
        if not IS_CONTROL:
            cluster.edit_config('capacity = "64M"', 'capacity = "16M"', count=1)
            cluster.run("rolling-restart")
        wait_for_repair(cluster)
        result = cluster.run("disk", "retire-shelf", SHELF, expected_status=None)
        print(get_output(result))
        if result.returncode == 0:
            raise SetupError("the retirement was not refused")
        time.sleep(3)
        states = [disk["state"] for disk in cluster.list_disks()
                  if disk["name"].startswith(f"{SHELF}/{POOL}")]
        return states != 2 * ["online"], f"the disks of {POOL} on {SHELF} are {states or 'retired'}"


run_script(main)
