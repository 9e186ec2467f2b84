#!/usr/bin/python3
"""Measure the copy rate and the hosts' pause of `volume move` between two local pairs."""

import argparse
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness.bench_process import BenchProcess  # noqa: E402
from harness.cluster import Cluster  # noqa: E402

LOADS: dict[str, dict[str, object]] = {
    "2,000 requests/s": {"rate": 2000},
    "20,000 requests/s": {"rate": 20000},
    "unlimited, queue depth 32": {"queue_depth": 32},
}


def measure_move(cluster: Cluster, size: str, load: dict[str, object]) -> str:
    cluster.create_volume("data", size)
    with BenchProcess(cluster, "data", read_fraction=0.1, duration="1h", **load) as bench:
        start_time = time.monotonic()
        move = cluster.run_json("volume", "move", "data", "--to", "pair1")
        seconds = time.monotonic() - start_time
        report = bench.stop()
    cluster.run("volume", "delete", "data", "--purge")
    mebibytes = move["copied_bytes"] / 2**20
    return (
        f"{mebibytes:.0f} MiB in {seconds:.1f} s ({mebibytes / seconds:.0f} MiB/s), "
        f"{move['round']} rounds, cutover {move['cutover_ms']:.1f} ms, "
        f"longest pause {report['longest_pause_ms']:.1f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="new directory for the cluster")
    parser.add_argument("--size", default="1G", help="volume size, at most 2G")
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--base-port", type=int)
    arguments = parser.parse_args()
    with Cluster(arguments.directory, arguments.base_port) as cluster:
        cluster.start("--pairs", 2, pool_size="3G", journal_size="512M")
        for name, load in LOADS.items():
            for _ in range(arguments.trials):
                print(f"{name}: {measure_move(cluster, arguments.size, load)}", flush=True)


if __name__ == "__main__":
    main()
