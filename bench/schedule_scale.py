#!/usr/bin/python3
"""Measure how long the schedules of many volumes take in each period, also after a crash."""

import argparse
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness.api import ApiClient  # noqa: E402
from harness.bench_process import BenchProcess  # noqa: E402
from harness.cluster import CONTROLLERS, Cluster  # noqa: E402
from harness.sites import parse_time  # noqa: E402
from harness.waiting import wait_until  # noqa: E402

KEEP_COUNT = 2


def create_schedule(api: ApiClient, index: int, arguments: argparse.Namespace) -> None:
    names = [f"db{index}-{member}" for member in range(arguments.volumes_per_schedule)]
    for name in names:
        api.send_request("POST", "/v1/volumes", {"name": name, "size_bytes": 1 << 30,
                                                 "controller": CONTROLLERS[index % 2]})
    api.send_request("POST", "/v1/schedules", {"name": f"db{index}", "volumes": names,
                                               "interval_seconds": arguments.interval,
                                               "keep": KEEP_COUNT})


def measure_period(cluster: Cluster, interval: int, kills_controller: bool) -> str:
    def list_periods() -> list[float]:
        schedules = ApiClient(cluster).send_request("GET", "/v1/schedules")["schedules"]
        return [parse_time(schedule["last_period"]) for schedule in schedules]

    with BenchProcess(cluster, "load", rate=1000, threads=1, duration="1h") as bench:
        period_start = (time.time() // interval + 1) * interval
        time.sleep(period_start - time.time() + 0.2)
        if kills_controller:
            cluster.run_dev("kill", "pair0-a")
        wait_until(lambda: min(list_periods()) == period_start, "every schedule has run", interval)
        seconds = time.time() - period_start
        report = bench.stop()
    return f"{seconds:.1f} s, longest pause of a writer {report['longest_pause_ms']:.0f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="new directory for the cluster")
    parser.add_argument("--volumes", type=int, default=20000, help="on one pair")
    parser.add_argument("--volumes-per-schedule", type=int, default=10)
    parser.add_argument("--interval", type=int, default=60, help="seconds")
    parser.add_argument("--base-port", type=int)
    arguments = parser.parse_args()
    with Cluster(arguments.directory, arguments.base_port) as cluster:
        cluster.start(pool_size="1G", journal_size="256M", settings={"journal.sync": "true"})
        api = ApiClient(cluster)
        cluster.create_volume("load")
        start_time = time.monotonic()
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda index: create_schedule(api, index, arguments),
                              range(arguments.volumes // arguments.volumes_per_schedule)))
        print(f"created in {time.monotonic() - start_time:.0f} s", flush=True)
        for name, kills_controller in (("first", False), ("second", False), ("crash", True)):
            print(f"{name}: {measure_period(cluster, arguments.interval, kills_controller)}",
                  flush=True)
        expected_count: int = KEEP_COUNT * arguments.volumes
        wait_until(lambda: len(api.send_request("GET", "/v1/snapshots")["snapshots"])
                   == expected_count, "each volume has the snapshots that it keeps")
        print(f"each volume has {KEEP_COUNT} snapshots")


if __name__ == "__main__":
    main()
