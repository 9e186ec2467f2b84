#!/usr/bin/python3
"""Measure how long a rebuild and a scrub take, and a database's latency meanwhile.

The pair is temporary. See docs/benchmarks.md.
"""

import argparse
import sys
import time
from pathlib import Path
from typing import Optional

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from command_line import check_paths, exit_on_failure, parse_positive_integer  # noqa: E402
from harness.bench_process import BenchProcess  # noqa: E402
from harness.cluster import BUILD_DIRECTORY, POOL, SHELVES, Cluster  # noqa: E402
from harness.redundancy import wait_for_repair  # noqa: E402
from harness.waiting import wait_until  # noqa: E402
from testbed import start_pair, store_data  # noqa: E402

BASELINE_SECONDS = 4
DISK = f"{SHELVES[0]}/{POOL}-data0"
JOB_TIMEOUT_SECONDS = 600


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("limits", nargs="*", metavar="LIMIT", default=["auto"],
        help="values of rebuild.bytes_per_second and scrub.bytes_per_second; default: auto")
    add("--binary", type=Path, default=BUILD_DIRECTORY / "pairstore")
    add("--directory", type=Path, default=Path("/var/tmp"), help="for the disks; default: /var/tmp")
    add("--stored-gib", type=parse_positive_integer, default=3, help="default: 3")
    add("--shelves", type=parse_positive_integer, default=3, help="default: 3")
    add("--rate", type=parse_positive_integer, default=20000,
        help="the database's requests per second; default: 20000")
    arguments = parser.parse_args()
    check_paths(parser, [arguments.binary], [arguments.directory])
    return arguments


def remove_disk(cluster: Cluster, deletes_file: bool) -> None:
    """The blocks of a deleted file are freed at the replacement, which stalls the other disks."""
    cluster.run("disk", "fail", DISK)
    path = cluster.directory / f"{DISK}.disk"
    if deletes_file:
        path.unlink()
    else:
        path.rename(path.with_suffix(f".removed-{path.stat().st_ino}"))


def run_job(cluster: Cluster, task: str) -> str:
    start_time = time.monotonic()
    cluster.run("disk", *(("replace", DISK) if task == "rebuild" else ("scrub", POOL)))
    wait_until(lambda: not cluster.get_pool()[task], f"the {task} ends", JOB_TIMEOUT_SECONDS,
               interval=0.2)
    return f"{task} in {time.monotonic() - start_time:.1f} s"


def measure_latency(cluster: Cluster, rate: int, task: Optional[str]) -> None:
    with BenchProcess(cluster, "database", overwrite=True, rate=rate, hosts=8, block_size="8K",
                      read_fraction=0.75, skewed=True, duration="24h") as load:
        if task:
            description = run_job(cluster, task)
        else:
            description = "alone"
            time.sleep(BASELINE_SECONDS)
        report = load.stop()
    print(f"  {description}: read p99 {report['read']['p99_us']:.0f} us, "
          f"write p99 {report['write']['p99_us']:.0f} us", flush=True)


def measure_limit(arguments: argparse.Namespace, limit: str) -> None:
    options = [f"--pool-size={arguments.stored_gib + 2}G", f"--shelves={arguments.shelves}",
               "--set=journal.sync=true", "--set=store.read_cache_size=16M",
               f"--set=rebuild.bytes_per_second={limit}", f"--set=scrub.bytes_per_second={limit}"]
    with start_pair(arguments.binary.resolve(), arguments.directory, Path("/dev/shm"),
                    options) as cluster:
        store_data(cluster, f"{arguments.stored_gib}G")
        cluster.create_volume("database", "256M")
        print(f"{limit}:")
        measure_latency(cluster, arguments.rate, None)
        measure_latency(cluster, arguments.rate, "scrub")
        for deletes_file in (False, True):
            remove_disk(cluster, deletes_file)
            print(f"  the disk's file is {'deleted' if deletes_file else 'moved away'}:", end="")
            measure_latency(cluster, arguments.rate, "rebuild")
            wait_for_repair(cluster)
        remove_disk(cluster, deletes_file=True)
        print(f"  {run_job(cluster, 'rebuild')} without hosts", flush=True)


def main() -> None:
    arguments = parse_arguments()
    with exit_on_failure():
        for limit in arguments.limits:
            measure_limit(arguments, limit)


if __name__ == "__main__":
    main()
