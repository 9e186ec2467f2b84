# Known issue: shows in every run.
"""`balance` ignores blocks that only snapshots share, and fills its destination beyond 80%.

Trigger: a volume's old blocks are each in two snapshots, as is usual with a schedule. With
--control each is in one snapshot.
Effect: `balance` takes a group of 90 MiB for one of 10 MiB, and moves it into a pool that is half
full. That pool ends at 95%, fuller than the source was, and each further run moves the group again.
Cause: src/manager/routes/move_contents.cc:25 counts only the exclusive bytes of each snapshot.
"""

import os
import time

from harness.attachment import Attachment, write_bytes
from harness.cluster import STALL_TOLERANT_SETTINGS, Cluster, get_output
from harness.reproducer import IS_CONTROL, Verdict, run_script, start_cluster
from harness.units import MIB

SNAPSHOTS_PER_VERSION = 1 if IS_CONTROL else 2


def get_used_percentages(cluster: Cluster) -> list[int]:
    time.sleep(4)
    return [100 * pool["used_bytes"] // pool["capacity_bytes"] for pool in cluster.get_pools()]


def fill_volume(cluster: Cluster, name: str, size_mib: int) -> None:
    with Attachment(cluster, name) as handle:
        write_bytes(handle, os.urandom(size_mib * MIB))


def run_case() -> Verdict:
    with start_cluster(pool_size="200M", settings=STALL_TOLERANT_SETTINGS) as cluster:
        for name, size_mib, controller in (("first", 80, "pair0-a"), ("second", 100, "pair0-b")):
            fill_volume(cluster, cluster.create_volume(name, f"{size_mib}M", controller), size_mib)
        fill_volume(cluster, cluster.create_volume("data", "10M"), 10)
        for version in range(8):
            for index in range(SNAPSHOTS_PER_VERSION):
                cluster.run("snapshot", "create", f"hour{version}-{index}", "--volume", "data")
            fill_volume(cluster, "data", 10)
        cluster.wait_for_checkpoint()
        history = [get_used_percentages(cluster)]
        assert history[0][0] > 80 and history[0][1] < 55, f"the pools are {history[0]}% full"
        for _ in range(3):
            print(get_output(cluster.run("balance", expected_status=None)))
            history.append(get_used_percentages(cluster))
        return (any(percentages[1] > 76 for percentages in history),
                f"the pools' percentages before and after each run: {history}")


if __name__ == "__main__":
    run_script(run_case)
