#!/usr/bin/python3
"""Print the hosts' latency through a controller's crash as CSV, for takeover.gnuplot."""

import contextlib
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from harness.cluster import BUILD_DIRECTORY, JsonObject  # noqa: E402
from pause_scenarios import PAUSE_LOAD, kill_controller  # noqa: E402
from testbed import Testbed, restore_pair, start_pair  # noqa: E402

INTERVAL_MS = 5
WARM_UP_SECONDS = 4
INTERVALS_BEFORE_KILL = 50
INTERVALS_AFTER_KILL = 90


def record_timeline() -> list[JsonObject]:
    with contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(
            start_pair(BUILD_DIRECTORY / "pairstore", Path("/var/tmp"), None, []))
        restore_pair(cluster)
        testbed = Testbed(cluster, WARM_UP_SECONDS, "256M", cleanup)
        load = testbed.start_load(**PAUSE_LOAD, duration="1m", interval=f"{INTERVAL_MS}ms")
        time.sleep(WARM_UP_SECONDS)
        kill_controller(cluster)
        time.sleep(1)
        report = load.stop()
        print(cluster.read_logs()["pair0-b"], file=sys.stderr)  # Has the takeover's phases.
    return list(report["timeline"])


def main() -> None:
    timeline = record_timeline()
    kill_index = WARM_UP_SECONDS * 1000 // INTERVAL_MS
    print("time_ms,longest_latency_ms")
    for offset in range(-INTERVALS_BEFORE_KILL, INTERVALS_AFTER_KILL):
        print(f"{offset * INTERVAL_MS},{timeline[kill_index + offset]['longest_pause_ms']:.1f}")


if __name__ == "__main__":
    main()
