#!/usr/bin/python3
"""Measure the rate of random writes to a 33% and a 99% full pool, and to that without a shelf.

The pair is temporary, and is stored in /dev/shm. See docs/benchmarks.md.
"""

import argparse
import statistics
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from command_line import check_paths, exit_on_failure, parse_positive_integer  # noqa: E402
from harness.cluster import BUILD_DIRECTORY, SHELVES, Cluster  # noqa: E402
from testbed import start_pair  # noqa: E402

VOLUME_SIZE_MIB = 495
STEADY_SECONDS = 4  # At the end of a load.


def measure_write_rate(cluster: Cluster, volumes: list[str], duration_seconds: int) -> float:
    report = cluster.run_json("bench", *volumes, "--overwrite", "--block-size=8K", "--hosts=12",
                              "--read-fraction=0.0001", "--interval=1s",
                              f"--duration={duration_seconds}s")
    intervals = report["timeline"][duration_seconds - STEADY_SECONDS:duration_seconds]
    return float(statistics.median(interval["write_count"] for interval in intervals))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=BUILD_DIRECTORY / "pairstore")
    parser.add_argument("--shelves", type=parse_positive_integer, default=3, help="default: 3")
    arguments = parser.parse_args()
    check_paths(parser, [arguments.binary], [])
    options = ["--pool-size=1500M", f"--shelves={arguments.shelves}", "--set=journal.sync=true",
               "--set=tls.mode=always", "--set=store.read_cache_size=16M"]
    with exit_on_failure(), start_pair(arguments.binary.resolve(), Path("/dev/shm"), None,
                                       options) as cluster:
        volumes = [cluster.create_volume(f"volume{index}", f"{VOLUME_SIZE_MIB}M")
                   for index in range(3)]
        rates = [measure_write_rate(cluster, volumes[:1], 6),
                 measure_write_rate(cluster, volumes, 9)]
        cluster.run_dev("kill", SHELVES[-1])
        rates.append(measure_write_rate(cluster, volumes, 16))
    print("writes/s: {:.0f} at 33%, {:.0f} at 99%, {:.0f} at 99% without a shelf".format(*rates))


if __name__ == "__main__":
    main()
