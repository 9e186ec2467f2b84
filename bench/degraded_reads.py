#!/usr/bin/python3
"""Measure random 8 KiB reads with all shelves and with one down, for several numbers of shelves.

Each pair is temporary, and is stored in /dev/shm. See docs/benchmarks.md.
"""

import argparse
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from command_line import check_paths, exit_on_failure, parse_positive_integer  # noqa: E402
from harness.cluster import BUILD_DIRECTORY, Cluster  # noqa: E402
from testbed import start_pair, store_data  # noqa: E402

VOLUME = "stored"


def describe_reads(cluster: Cluster, arguments: argparse.Namespace) -> str:
    load = ("bench", VOLUME, "--overwrite", "--keep-data", "--block-size=8K", "--read-fraction=1",
            "--hosts=16", "--threads=4", f"--duration={arguments.duration}s")
    saturated = cluster.run_json(*load, "--queue-depth=32")["read"]
    paced = cluster.run_json(*load, f"--rate={arguments.rate}")["read"]
    return (f"{saturated['per_second']:.0f} reads/s; at {arguments.rate}/s, "
            f"p50 {paced['p50_us']:.0f} us, p99 {paced['p99_us']:.0f} us")


def measure_width(arguments: argparse.Namespace, shelf_count: int) -> None:
    options = ["--pool-size=1500M", f"--shelves={shelf_count}", "--set=tls.mode=always",
               "--set=store.read_cache_size=16M"]
    with start_pair(arguments.binary.resolve(), Path("/dev/shm"), None, options) as cluster:
        store_data(cluster, "1G", VOLUME)
        cluster.wait_for_checkpoint()
        print(f"{shelf_count} shelves: {describe_reads(cluster, arguments)}", flush=True)
        cluster.run_dev("kill", f"pair0-shelf{shelf_count - 1}")
        print(f"  with one down: {describe_reads(cluster, arguments)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("shelf_counts", nargs="*", type=parse_positive_integer, metavar="SHELVES",
        default=[3, 8, 12], help="default: 3 8 12")
    add("--binary", type=Path, default=BUILD_DIRECTORY / "pairstore")
    add("--duration", type=parse_positive_integer, default=5, metavar="SECONDS",
        help="of each load; default: 5")
    add("--rate", type=parse_positive_integer, default=20_000,
        help="reads per second of the load whose latency is measured; default: 20000")
    arguments = parser.parse_args()
    check_paths(parser, [arguments.binary], [])
    with exit_on_failure():
        for shelf_count in arguments.shelf_counts:
            measure_width(arguments, shelf_count)


if __name__ == "__main__":
    main()
