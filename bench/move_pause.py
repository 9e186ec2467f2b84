#!/usr/bin/python3
"""Measure the pause of a Linux guest while its volume moves. See docs/moving-volumes.md."""

import argparse
import itertools
import sys
import tempfile
import time
from pathlib import Path
from typing import Optional

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from databases.moving_hosts import (HOST_NAMES, MovingHost, start_moving_host,  # noqa: E402
                                    start_reachable_cluster, wait_for_path_count)
from harness.cluster import Cluster  # noqa: E402
from harness.guest_kernel import LINUX_6_1, LINUX_6_12  # noqa: E402
from stock_pause import SETTLE_SECONDS, VOLUME_SIZE, FioLoad, Load, PostgresLoad  # noqa: E402

# Alternates between a move within a pair and one to the other pair.
DESTINATIONS = ("pair0-b", "pair1-b", "pair1-a", "pair0-a")
# Covers the removal of the former paths.
SECONDS_AFTER_MOVE = 3
CONTROL_SECONDS = 10


def measure_pause(host: MovingHost, load: Load, destination: Optional[str]) -> str:
    """Return a row with the longest pause from the command on. Without a destination, idle."""
    load.start_trial()
    guest_clock_offset = float(host.guest.run("date +%s.%N")) - time.monotonic()
    time.sleep(SETTLE_SECONDS)
    start_time = time.monotonic()
    if destination:
        host.cluster.run("volume", "move", "data", "--to", destination)
    else:
        time.sleep(CONTROL_SECONDS)
    duration = time.monotonic() - start_time
    time.sleep(SECONDS_AFTER_MOVE)
    end_time = time.monotonic()
    time.sleep(SETTLE_SECONDS)
    pause = load.finish_trial(start_time + guest_clock_offset, end_time + guest_clock_offset)
    wait_for_path_count(host, 2)
    return f"{destination or 'no move':12} {duration:8.1f} {1000 * pause:8.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--protocol", choices=HOST_NAMES, default="nvme")
    parser.add_argument("--kernel", choices=[LINUX_6_1, LINUX_6_12], default=LINUX_6_1)
    parser.add_argument("--postgres", action="store_true", help="run pgbench instead of fio")
    parser.add_argument("--trials", type=int, default=8, help="default: 8")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="pairstore-bench-") as name,
        start_reachable_cluster(Cluster(Path(name)), pair_count=2) as cluster,
        start_moving_host(cluster, Path(name, "guest"), arguments.protocol,
                          arguments.kernel) as host,
    ):
        cluster.create_volume("data", VOLUME_SIZE)
        cluster.run("volume", "map", "data", HOST_NAMES[arguments.protocol])
        host.start_connect_service()
        load: Load = PostgresLoad(host) if arguments.postgres else FioLoad(host)
        print(f"{'destination':12} {'move, s':>8} {'pause, ms':>8}")
        destinations = itertools.islice(itertools.cycle(DESTINATIONS), arguments.trials)
        for destination in (None, *destinations, None):
            print(measure_pause(host, load, destination), flush=True)
        load.stop_load()


if __name__ == "__main__":
    main()
