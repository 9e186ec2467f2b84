#!/usr/bin/python3
"""Measure the first copy, the lag and the hosts' latency of a replication between local sites."""

import argparse
import contextlib
import statistics
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness.bench_process import BenchProcess  # noqa: E402
from harness.cluster import Cluster, JsonObject  # noqa: E402
from harness.ports import reserve_ports  # noqa: E402
from harness.sites import connect_sites, get_replication  # noqa: E402
from harness.threads import read_thread_name  # noqa: E402
from harness.waiting import wait_until  # noqa: E402

SAMPLE_INTERVAL_SECONDS = 0.1


def read_replication(cluster: Cluster) -> JsonObject:
    return get_replication(cluster, "records")


def read_copier_seconds(cluster: Cluster) -> float:
    """Return the CPU time of the copier threads of pair0-a."""
    threads = Path(f"/proc/{cluster.get_process_id('pair0-a')}/task").iterdir()
    return sum(int((thread / "schedstat").read_text().split()[0]) / 1e9
               for thread in threads if read_thread_name(thread) == "copier")


def start_replication(east: Cluster, interval: str) -> str:
    """Return once the first copy is complete, with its rate."""
    start_time, copier_seconds = time.monotonic(), read_copier_seconds(east)
    east.run("replication", "create", "records", "--volume", "data", "--to", "west", "--every",
             interval, "--no-wait")
    wait_until(lambda: bool(read_replication(east)["recovery_point"]), "the first copy ends",
               timeout=600, interval=0.02)
    seconds = time.monotonic() - start_time
    sent_bytes = read_replication(east)["sent_bytes"]
    return (f"{sent_bytes / 2**20:.0f} MiB in {seconds:.2f} s, {sent_bytes / seconds / 1e6:.0f} "
            f"MB/s, copier {read_copier_seconds(east) - copier_seconds:.2f} CPU s")


def delete_replication(east: Cluster, west: Cluster) -> None:
    east.run("replication", "delete", "records")
    west.run("replication", "delete", "records")
    west.run("volume", "delete", "data", "--purge")
    wait_until(lambda: not any(pool["used_bytes"] for pool in west.get_pools()), "space is freed")


def measure_load(east: Cluster, arguments: argparse.Namespace, is_replicated: bool) -> str:
    lags = []
    copier_seconds = read_copier_seconds(east)
    with BenchProcess(east, "data", rate=arguments.rate, block_size=arguments.block_size,
                      skewed=True, keep_data=True, threads=2, duration="1h") as bench:
        while bench.get_elapsed_seconds() < arguments.duration:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            replication = read_replication(east)  # Both loads have the cost of this command.
            if is_replicated:
                lags.append(replication["lag_seconds"])
        report = bench.stop()
    writes = report["write"]
    text = (f"{writes['per_second']:.0f} writes/s, p50 {writes['p50_us']:.0f} us, "
            f"p99 {writes['p99_us']:.0f} us")
    if not lags:
        return text
    return (f"{text}, lag median {statistics.median(lags):.1f} s, max {max(lags):.1f} s, copier "
            f"{read_copier_seconds(east) - copier_seconds:.2f} CPU s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="new directory for the clusters")
    parser.add_argument("scenarios", nargs="+", choices=["first-copy", "lag"])
    parser.add_argument("--size-gib", type=int, default=2, help="of the volume")
    parser.add_argument("--rate", type=int, default=30000, help="writes per second")
    parser.add_argument("--block-size", default="4K")
    parser.add_argument("--every", default="2s")
    parser.add_argument("--round-trip-ms", type=float, default=80, help="in the scenario lag")
    parser.add_argument("--duration", type=float, default=20, help="seconds of each load")
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    settings = {"tls.mode": "always", "journal.sync": None,
                **dict(setting.split("=", 1) for setting in arguments.set)}
    with contextlib.ExitStack() as stack:
        east, west = (
            stack.enter_context(Cluster(arguments.directory / name, stack.enter_context(
                reserve_ports()))).start(pool_size=f"{2 * arguments.size_gib + 1}G",
                                         journal_size="512M", settings=settings)
            for name in ("east", "west"))
        east.create_volume("data", f"{arguments.size_gib}G")
        east.run("bench", "data", "--read-fraction", 1, "--duration", "1ms")  # Fills it.
        east.wait_for_checkpoint()
        for _ in range(arguments.trials if "first-copy" in arguments.scenarios else 0):
            connect_sites(east, "east", west, "west")
            print(f"first copy: {start_replication(east, '1h')}", flush=True)
            delete_replication(east, west)
        for _ in range(arguments.trials if "lag" in arguments.scenarios else 0):
            print(f"alone: {measure_load(east, arguments, is_replicated=False)}", flush=True)
            connect_sites(east, "east", west, "west", arguments.round_trip_ms / 1000)
            print(f"first copy over the link: {start_replication(east, arguments.every)}")
            wait_until(lambda: float(read_replication(east)["lag_seconds"]) < 2, "the lag is small")
            print(f"replicated: {measure_load(east, arguments, is_replicated=True)}", flush=True)
            delete_replication(east, west)


if __name__ == "__main__":
    main()
