"""`snapshot delete` deletes all named snapshots or none.

One `snapshot create` covers 60 volumes, and one of the volumes is deleted later. The manager is
killed during `snapshot delete` of the group, and restarted. Part of the group is left, nothing
finishes the deletion, and the same command is refused from then on.

--control deletes no volume.
"""

import subprocess
import time

from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until

VOLUMES = [f"volume{index:02}" for index in range(60)]
ARGUMENTS = ["nightly", *(f"--volume={name}" for name in VOLUMES)]


def count_snapshots(cluster):
    return len(cluster.run_json("snapshot", "list")["snapshots"])


def run_case():
    with start_cluster() as cluster:
        for name in VOLUMES:
            cluster.create_volume(name, "1M")
        cluster.run("snapshot", "create", *ARGUMENTS)
        if not IS_CONTROL:
            cluster.run("volume", "delete", VOLUMES[-1])
        with subprocess.Popen(cluster.make_command("snapshot", "delete", *ARGUMENTS)):
            wait_until(lambda: count_snapshots(cluster) < len(VOLUMES), "a deletion", interval=0.01)
            cluster.run_dev("kill", "manager")
        cluster.run_dev("start", "manager")
        time.sleep(8)
        count = count_snapshots(cluster)
        result = cluster.run("snapshot", "delete", *ARGUMENTS, expected_status=None)
        return 0 < count < len(VOLUMES), (
            f"{count} of {len(VOLUMES)} snapshots are left; the repeated command exits with "
            f"{result.returncode}: {result.stderr.strip()}")


run_script(run_case)
