"""A local pair under test, and measurements of its processes."""

import contextlib
import dataclasses
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Callable, Iterable, Iterator, Optional, Sequence, TypeVar

from harness.bench_process import BenchProcess
from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS, Cluster, JsonObject
from harness.ports import reserve_ports
from harness.redundancy import wait_for_redundancy
from harness.waiting import wait_until
from thread_meter import start_thread_meter

Figures = dict[str, float]  # The key names the figure and its unit.


@dataclasses.dataclass
class Testbed:
    cluster: Cluster
    duration_seconds: int
    volume_size: str
    cleanup: contextlib.ExitStack
    running_nodes: set[str] = dataclasses.field(
        default_factory=lambda: {*CONTROLLERS, *SHELVES, *WATCHDOGS})

    def start_load(self, *volumes: str, **options: object) -> BenchProcess:
        """Start a load that runs until its stop() is called."""
        options = {"duration": "24h", "timeout": "60s", "size": self.volume_size, **options}
        return self.cleanup.enter_context(BenchProcess(self.cluster, *volumes, **options))

    def create_trial_volume(self, name: str, size: str, controller: str) -> str:
        """Create a volume that is deleted after the trial."""
        self.cluster.create_volume(name, size, controller)
        # A build without --purge frees the space at once.
        can_purge = "--purge" in self.cluster.run("volume", "delete", "--help").stdout
        self.cleanup.callback(self.cluster.run, "volume", "delete", name,
                              *(["--purge"] if can_purge else []))
        return name

    def start_server_cpu_meter(self) -> Callable[[], float]:
        return start_cpu_meter([self.cluster.get_process_id(node) for node in self.running_nodes])

    def measure_cores(self, load: BenchProcess) -> JsonObject:
        """Wait for the trial's duration, and return the cores in use meanwhile."""
        meters = {node: start_cpu_meter([self.cluster.get_process_id(node)])
                  for node in sorted(self.running_nodes - set(WATCHDOGS))}
        meters["generator"] = start_cpu_meter([load.process.pid])
        get_server_cores = self.start_server_cpu_meter()
        get_thread_cores = start_thread_meter(
            {node: self.cluster.get_process_id(node) for node in meters if node != "generator"})
        time.sleep(self.duration_seconds)
        return {"server_cores": get_server_cores(), "thread_cores": get_thread_cores(),
                "process_cores": {name: get_cores() for name, get_cores in meters.items()}}

    def measure_load(self, *volumes: str, **options: object) -> JsonObject:
        """Run a load for the trial's duration. Return its report, with the cores in use added."""
        load = self.start_load(*volumes, **options)
        return self.measure_cores(load) | load.stop()


Scenario = Callable[[Testbed], Figures]
AnyTestbed = TypeVar("AnyTestbed", bound=Testbed)


def kill_home_owner(testbed: Testbed) -> None:
    """Kill pair0-a, and wait until pair0-b serves all pools."""
    testbed.cluster.run_dev("kill", "pair0-a")
    testbed.running_nodes.remove("pair0-a")
    testbed.cluster.wait_for_pools(state="online", current_owner="pair0-b")


def make_survivor_scenario(
        scenario: Callable[[AnyTestbed], Figures]) -> Callable[[AnyTestbed], Figures]:
    def measure_survivor(testbed: AnyTestbed) -> Figures:
        kill_home_owner(testbed)
        return scenario(testbed)

    return measure_survivor


def read_cpu_seconds(process_ids: Iterable[int]) -> float:
    """Return the user and system time of the processes, with all their threads."""
    ticks = 0
    for process_id in process_ids:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        ticks += int(fields[11]) + int(fields[12])
    return ticks / os.sysconf("SC_CLK_TCK")


def start_cpu_meter(process_ids: list[int]) -> Callable[[], float]:
    """Return a function that gives the mean number of cores used since this call."""
    start_time, start_cpu = time.monotonic(), read_cpu_seconds(process_ids)
    return lambda: (read_cpu_seconds(process_ids) - start_cpu) / (time.monotonic() - start_time)


def run_load_phase(processes: Sequence[subprocess.Popen[bytes]]) -> int:
    """Run the next phase of each BlockLoad (block_load.h). Return the total requests per second."""
    for process in processes:
        assert process.stdin and process.stdin.write(b"\n")
    return sum(int(process.stdout.readline()) for process in processes if process.stdout)


@contextlib.contextmanager
def start_pair(binary: Path, disk_directory: Path, journal_directory: Optional[Path],
               up_options: list[str], command_prefix: Sequence[str] = ()) -> Iterator[Cluster]:
    """Run `dev up` with the production defaults in a temporary directory."""
    with contextlib.ExitStack() as cleanup:

        def create_directory(parent: Path) -> Path:
            directory = tempfile.TemporaryDirectory(prefix="pairstore-bench-", dir=parent)
            return Path(cleanup.enter_context(directory)).resolve()

        cluster = Cluster(create_directory(disk_directory), binary=binary,
                          command_prefix=command_prefix)
        if journal_directory:
            for controller in CONTROLLERS:
                (cluster.directory / controller).mkdir()
                journal = create_directory(journal_directory) / "journal"
                (cluster.directory / controller / "journal").symlink_to(journal)
        base_port = cleanup.enter_context(reserve_ports())
        with cluster:
            cluster.run_dev("up", "--base-port", base_port, "--set=journal.sync=false", *up_options)
            yield cluster


def store_data(cluster: Cluster, size: str, volume: str = "stored") -> None:
    """Write a volume of size on pair0-a in full. A load with reads fills its volume first."""
    cluster.run("bench", cluster.create_volume(volume, size), "--overwrite", "--read-fraction=1",
                "--block-size=1M", "--duration=100ms")


def restore_pair(cluster: Cluster) -> None:
    """Undo a trial's faults, and wait until the pair is idle."""
    cluster.run_dev("heal-link", "pair0")
    cluster.run_dev("up")
    wait_for_redundancy(cluster)
    for controller in CONTROLLERS:
        cluster.run("giveback", controller)
    wait_until(lambda: all(pool["journal_used_bytes"] < pool["journal_size_bytes"] / 100
                           for pool in cluster.get_pools()), "the journals drain")
    wait_for_redundancy(cluster)


@contextlib.contextmanager
def prepare_trial(cluster: Cluster) -> Iterator[contextlib.ExitStack]:
    """Restore the pair, and yield the trial's cleanup stack. Print the logs if the trial fails."""
    with contextlib.ExitStack() as cleanup:
        try:
            restore_pair(cluster)
            yield cleanup
        except Exception:
            for node, log in cluster.read_logs().items():
                print(f"log of {node}:", *log.splitlines()[-20:], sep="\n  ", file=sys.stderr)
            raise
