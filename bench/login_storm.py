#!/usr/bin/python3
"""Measure how long many iSCSI or NVMe/TCP hosts take to log in at once, beside a database.

See docs/benchmarks.md.
"""

import argparse
import concurrent.futures
import contextlib
import dataclasses
import multiprocessing
import multiprocessing.synchronize
import resource
import statistics
import sys
import time
import tomllib
from pathlib import Path
from typing import Callable

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from command_line import exit_on_failure, parse_positive_integer  # noqa: E402
from harness import iscsi_initiator, nvme_initiator  # noqa: E402
from harness.bench_process import BenchProcess  # noqa: E402
from harness.cluster import BUILD_DIRECTORY, Cluster  # noqa: E402
from testbed import start_cpu_meter, start_pair  # noqa: E402

CONTROLLER = "pair0-a"
PROCESS_COUNT = 12  # The initiators are Python, and each has a thread.
NVME_QUEUE_COUNT = 2
DATABASE_WRITES_PER_SECOND = 10_000
UP_OPTIONS = ["--pool-size=1G", "--set=tls.mode=always"]

# Logs in and reads a sector. The result keeps the connections open.
Login = Callable[[], object]


def get_host_nqn(name: str) -> str:
    return f"nqn.2027-01.bench:{name}"


def register_hosts(cluster: Cluster, names: list[str], volume: str) -> None:
    def register_host(name: str) -> None:
        iscsi_initiator.create_iscsi_host(cluster, name, "--nqn", get_host_nqn(name))
        cluster.run("volume", "map", volume, name, "--read-only")

    with concurrent.futures.ThreadPoolExecutor(PROCESS_COUNT) as executor:
        list(executor.map(register_host, names))


def make_iscsi_logins(cluster: Cluster, names: list[str], volume: str) -> list[Login]:
    first_host = iscsi_initiator.load_iscsi_host(cluster, names[0])
    lun = first_host.find_lun(volume)

    def make_login(name: str) -> Login:
        host = dataclasses.replace(iscsi_initiator.load_iscsi_host(cluster, name),
                                   target=first_host.target, portals=first_host.portals)

        def log_in() -> object:
            session = host.log_in(0, timeout=120)
            assert session.read(lun, 0).status == iscsi_initiator.GOOD
            return session

        return log_in

    return [make_login(name) for name in names]


def make_nvme_logins(cluster: Cluster, names: list[str], volume: str) -> list[Login]:
    subsystem = cluster.run_json("nvme", "list")["subsystems"][0]
    namespace_id = nvme_initiator.get_namespace_id(cluster, volume)

    def make_login(name: str) -> Login:
        host_file = tomllib.loads((cluster.directory / f"{name}.toml").read_text())

        def log_in() -> object:
            path = nvme_initiator.wait_for_path(
                subsystem["addresses"][0], subsystem["nqn"], get_host_nqn(name),
                secret=host_file["host"]["nvme_secret"], queue_count=NVME_QUEUE_COUNT)
            assert path.read_sector(namespace_id).status == nvme_initiator.SUCCESS
            return path

        return log_in

    return [make_login(name) for name in names]


def run_logins(logins: list[Login], barrier: multiprocessing.synchronize.Barrier,
               results: "multiprocessing.Queue[float]") -> None:
    """Put the time of each login's end into results, and stay connected until the barrier."""

    def run_login(log_in: Login) -> object:
        connection = log_in()
        results.put(time.monotonic())
        return connection

    barrier.wait()
    with concurrent.futures.ThreadPoolExecutor(len(logins)) as executor:
        connections = list(executor.map(run_login, logins))
    barrier.wait()
    connections.clear()


def measure_storm(cluster: Cluster, logins: list[Login], database_volume: str) -> str:
    process_count = min(PROCESS_COUNT, len(logins))
    barrier = multiprocessing.Barrier(process_count + 1)
    results: "multiprocessing.Queue[float]" = multiprocessing.Queue()
    for index in range(process_count):
        multiprocessing.Process(target=run_logins, daemon=True,
                                args=(logins[index::process_count], barrier, results)).start()
    with BenchProcess(cluster, database_volume, rate=DATABASE_WRITES_PER_SECOND, hosts=4, threads=1,
                      duration="1h", overwrite=True) as database:
        get_cores = start_cpu_meter([cluster.get_process_id(CONTROLLER)])
        start_time = time.monotonic()
        barrier.wait()
        seconds = [results.get(timeout=120) - start_time for _ in logins]
        cores = get_cores()
        report = database.stop()
    barrier.wait()
    return (f"half of the hosts had read after {statistics.median(seconds):.2f} s and the last "
            f"after {max(seconds):.2f} s; the controller used {cores:.1f} cores; the database's "
            f"p99 was {report['write']['p99_us'] / 1000:.1f} ms and its longest pause "
            f"{report['longest_pause_ms']:.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=parse_positive_integer, default=2400, help="default: 2400")
    parser.add_argument("--binary", type=Path, default=BUILD_DIRECTORY / "pairstore")
    arguments = parser.parse_args()
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))

    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(exit_on_failure())
        cluster = cleanup.enter_context(
            start_pair(arguments.binary.resolve(), Path("/dev/shm"), None, UP_OPTIONS))
        volume, database_volume = (cluster.create_volume(name, "100M", CONTROLLER)
                                   for name in ("shared", "database"))
        names = [f"host{index}" for index in range(arguments.hosts)]
        register_hosts(cluster, names, volume)
        for protocol, make_logins in (("iSCSI", make_iscsi_logins), ("NVMe/TCP", make_nvme_logins)):
            summary = measure_storm(cluster, make_logins(cluster, names, volume), database_volume)
            print(f"{protocol}: {summary}", flush=True)


if __name__ == "__main__":
    main()
