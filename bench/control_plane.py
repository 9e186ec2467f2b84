#!/usr/bin/python3
"""Measure the manager's commands in a cluster with many pools, hosts and volumes.

See docs/benchmarks.md.
"""

import argparse
import contextlib
import os
import resource
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from command_line import exit_on_failure, parse_positive_integer  # noqa: E402
from harness.api import ApiClient  # noqa: E402
from harness.cluster import BUILD_DIRECTORY, Cluster  # noqa: E402
from testbed import start_pair  # noqa: E402

CONCURRENT_REQUEST_COUNT = 16
SAMPLE_COUNT = 9
IDLE_SECONDS = 10
VOLUME_SIZE_BYTES = 1 << 20

Operation = Callable[[int], object]


def measure_seconds(operation: Callable[[], object]) -> float:
    start_time = time.monotonic()
    operation()
    return time.monotonic() - start_time


def report_latency(label: str, operation: Operation, first_index: int = 0) -> None:
    durations = [measure_seconds(lambda: operation(index))
                 for index in range(first_index, first_index + SAMPLE_COUNT)]
    print(f"{label}: median {statistics.median(durations) * 1000:.0f} ms, "
          f"worst {max(durations) * 1000:.0f} ms", flush=True)


def report_creation(noun: str, create: Operation, count: int) -> None:
    with ThreadPoolExecutor(CONCURRENT_REQUEST_COUNT) as executor:
        seconds = measure_seconds(lambda: list(executor.map(create, range(count))))
    print(f"create {count} {noun}s: {seconds:.1f} s", flush=True)
    report_latency(f"create a further {noun}", create, count)


def read_cpu_seconds(cluster: Cluster, pattern: str) -> float:
    """Return the CPU time of the nodes whose names match pattern."""
    tick_count = 0
    for path in (cluster.directory / "run").glob(f"{pattern}.pid"):
        stat = Path("/proc", path.read_text().split()[0], "stat").read_text()
        tick_count += sum(map(int, stat.rpartition(")")[2].split()[11:13]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def report_idle_cpu(cluster: Cluster) -> None:
    patterns = {"manager": "manager", "etcd": "etcd", "all controllers": "pair*-[ab]"}
    initial = {label: read_cpu_seconds(cluster, pattern) for label, pattern in patterns.items()}
    time.sleep(IDLE_SECONDS)
    print("idle cores: " + ", ".join(
        f"{label} {(read_cpu_seconds(cluster, pattern) - initial[label]) / IDLE_SECONDS:.2f}"
        for label, pattern in patterns.items()))


def measure_cluster(cluster: Cluster, host_count: int, volume_count: int) -> None:
    send = ApiClient(cluster).send_request
    report_creation("volume", lambda index: send("POST", "/v1/volumes", {
        "name": f"volume{index}", "size_bytes": VOLUME_SIZE_BYTES}), volume_count)
    for command in ("status", "volume list"):
        report_latency(command, lambda _: cluster.run(*command.split()))
    report_creation("host", lambda index: send("POST", "/v1/hosts", {
        "name": f"host{index}", "nqn": f"nqn.2027-01.test:host{index}"}), host_count)
    report_latency("map a volume", lambda index: send(
        "PUT", f"/v1/volumes/volume{index}/hosts/host{index}", {}))
    for command in ("status", "volume list", "host list"):
        report_latency(f"{command}, with the hosts", lambda _: cluster.run(*command.split()))
    report_idle_cpu(cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", type=Path, default=BUILD_DIRECTORY / "pairstore")
    add("--pairs", type=parse_positive_integer, default=10, help="default: 10")
    add("--pools-per-controller", type=parse_positive_integer, default=4, help="default: 4")
    add("--hosts", type=parse_positive_integer, default=2400, help="default: 2400")
    add("--volumes", type=parse_positive_integer, default=9000, help="default: 9000")
    arguments = parser.parse_args()
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    up_options = [f"--pairs={arguments.pairs}", "--pool-size=1G",
                  f"--pools-per-controller={arguments.pools_per_controller}",
                  f"--journal-size={16 * arguments.pools_per_controller}M"]
    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(exit_on_failure())
        cluster = cleanup.enter_context(
            start_pair(arguments.binary.resolve(), Path("/dev/shm"), None, up_options))
        measure_cluster(cluster, arguments.hosts, arguments.volumes)


if __name__ == "__main__":
    main()
