#!/usr/bin/python3
"""Measure a saturated survivor with many TLS hosts: its write rate, and a reconnect storm.

See docs/benchmarks.md.
"""

import argparse
import contextlib
import dataclasses
import os
import resource
import statistics
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from command_line import exit_on_failure, parse_positive_integer  # noqa: E402
from harness.bench_process import BenchProcess  # noqa: E402
from harness.cluster import BUILD_DIRECTORY, Cluster  # noqa: E402
from testbed import start_pair  # noqa: E402

STALL_SECONDS = 3
WARM_UP_SECONDS = 4
QUEUE_DEPTH = 16
VOLUME_COUNT = 20
UP_OPTIONS = ["--pool-size=4G", "--set=tls.mode=always", "--set=giveback.automatic=false",
              "--set=shelf.preallocate=true"]


def make_affinity_prefix(cpus: list[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cpus))]


def start_load(cluster: Cluster, volumes: list[str], host_count: int,
               thread_count: int) -> BenchProcess:
    return BenchProcess(cluster, *volumes, hosts=host_count, queue_depth=QUEUE_DEPTH,
                        block_size="8K", threads=thread_count, duration="100s", timeout="200s",
                        interval="250ms", overwrite=True)


def measure_hosts(cluster: Cluster, load_cluster: Cluster, volumes: list[str], host_count: int,
                  thread_count: int, duration_seconds: int) -> str:
    with start_load(load_cluster, volumes, host_count, thread_count) as load:
        time.sleep(WARM_UP_SECONDS + duration_seconds)
        stall_start_seconds = load.get_elapsed_seconds()
        cluster.run_dev("pause", "pair0-b")
        time.sleep(STALL_SECONDS)
        cluster.run_dev("resume", "pair0-b")
        start_time = time.monotonic()
        cluster.wait_for_pools(state="online", current_owner="pair0-b")
        status_seconds = time.monotonic() - start_time
        time.sleep(duration_seconds)
        report = load.stop()
    rate = statistics.median(
        4 * interval["write_count"]
        for interval in report["timeline"][4 * WARM_UP_SECONDS:int(4 * stall_start_seconds)])
    if host_count > 1000:
        print(round(stall_start_seconds*4), " ".join(f"{x['write_count']//1000}/{x['longest_pause_ms']/1000:.1f}" for x in report["timeline"]), "resends", report["resend_count"], "send", report["send_delay"]["max_us"])
        print(*(l[11:23] + l[l.find('"message"'):][10:130] for l in cluster.read_logs()["pair0-b"].splitlines()[-3:]), sep="\n")
    return (f"{host_count} hosts: {rate:.0f} writes/s; a full queue takes "
            f"{host_count * QUEUE_DEPTH / rate:.2f} s; after a stall of {STALL_SECONDS} s, status "
            f"took {status_seconds:.2f} s and the last host "
            f"{report['longest_pause_ms'] / 1000 - STALL_SECONDS:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("host_counts", nargs="*", type=parse_positive_integer, default=[20, 500, 2400],
        metavar="HOST_COUNT", help="default: 20 500 2400")
    add("--binary", type=Path, default=BUILD_DIRECTORY / "pairstore")
    add("--cpus", type=parse_positive_integer,
        help="for the servers; the load gets the others. Default: all share all")
    add("--load-threads", type=parse_positive_integer, default=12,
        help="they do the hosts' side of every TLS handshake; default: 12")
    add("--duration", type=parse_positive_integer, default=10,
        help="seconds before the stall, and again after it; default: 10")
    arguments = parser.parse_args()
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cpus = sorted(os.sched_getaffinity(0))
    server_cpus = cpus[:arguments.cpus]

    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(exit_on_failure())
        cluster = cleanup.enter_context(start_pair(
            arguments.binary.resolve(), Path("/dev/shm"), None, UP_OPTIONS,
            make_affinity_prefix(server_cpus)))
        load_cluster = dataclasses.replace(
            cluster, command_prefix=make_affinity_prefix(cpus[len(server_cpus):] or cpus))
        volumes = [cluster.create_volume(f"volume{index}", "100M", "pair0-b")
                   for index in range(VOLUME_COUNT)]
        cluster.run_dev("kill", "pair0-a")
        cluster.wait_for_pools(state="online", current_owner="pair0-b")
        for host_count in arguments.host_counts:
            print(measure_hosts(cluster, load_cluster, volumes, host_count, arguments.load_threads,
                                arguments.duration), flush=True)


if __name__ == "__main__":
    main()
