"""A local pair with the settings of a deployment, whose pools are 70% full and overwritten once."""

import contextlib
import dataclasses
import http.client
import math
import os
import re
import tomllib
from pathlib import Path
from typing import Iterator, Optional

from harness.bench_process import BenchProcess
from harness.cluster import CONTROLLERS, Cluster
from harness.tls import connect_with_tls, list_listeners
from harness.waiting import wait_until
from testbed import Testbed, start_pair

MEBIBYTE = 1 << 20
BLOCK_SIZE = 8192
FILL_FRACTION = 0.7
DEFAULT_READ_CACHE_SIZE = 256 * MEBIBYTE
MIN_WORKING_SET_PER_READ_CACHE = 10
CAPACITY_PER_PRODUCTION_MAP_CACHE = 1792
AGING_TIMEOUT_SECONDS = 3600
DEPLOYED_SETTINGS = {"journal.sync": "true", "tls.mode": "always", "encryption.enabled": "true",
                     "shelf.preallocate": "true"}
# Hosts that have written the volumes through NBD or NVMe/TCP leave foreign data.
KEPT_DATA_OPTIONS: dict[str, object] = {"keep_data": True, "overwrite": True, "timeout": "60s"}


@dataclasses.dataclass(frozen=True)
class Deployment:
    """How a pair differs from the default. Rows with equal deployments share a pair."""

    pools_per_controller: int = 1
    volumes_per_controller: int = 4
    is_on_disk: bool = False
    has_sync_and_tls: bool = True
    has_production_map_cache: bool = False
    cpu_count: Optional[int] = None  # For the servers and the load generator together.
    has_nvme_hosts: bool = False  # Each becomes the only writer of a volume.
    compression: Optional[str] = None  # None keeps the program's default.
    redundancy: int = 0  # Of the native loads' data. The pools are 70% full before compression.


@dataclasses.dataclass(frozen=True)
class PairOptions:
    load_generator: Path
    capacity_bytes: int  # Of each controller's pools together.
    journal_size: str
    memory_directory: Path
    disk_directory: Path
    settings: dict[str, str]


@dataclasses.dataclass
class AgedPair:
    cluster: Cluster
    load_cluster: Cluster  # The same cluster, with the load generator's binary.
    volumes: list[str]  # Alternately of pair0-a and pair0-b.
    volume_size_bytes: int
    data_options: dict[str, object] = dataclasses.field(default_factory=dict)  # For each load.
    has_steady_garbage_collection: bool = False

    def check_fill(self) -> None:
        for pool in self.cluster.get_pools():
            fraction = pool.get("logical_bytes", pool["used_bytes"]) / pool["capacity_bytes"]
            assert fraction >= FILL_FRACTION, (
                f"pool {pool['name']} is {fraction:.1%} full, expected {FILL_FRACTION:.0%} or more")


@dataclasses.dataclass(kw_only=True)
class AgedTestbed(Testbed):
    pair: AgedPair
    kill_count: int
    target_rate: int  # Requests per second of the target load.
    peak_rate: int  # The same of the peak, in the rows that measure its latency or its pauses.

    def start_load(self, *volumes: str, **options: object) -> BenchProcess:
        """Use the kept data of volumes, by default of all the aged ones."""
        options = {"duration": "24h", **KEPT_DATA_OPTIONS, **self.pair.data_options, **options}
        load = self.cleanup.enter_context(
            BenchProcess(self.pair.load_cluster, *(volumes or self.pair.volumes), **options))
        self.pair.check_fill()
        return load


def read_metric(cluster: Cluster, node: str, name: str, label: str = "") -> list[float]:
    """Return the samples of a controller's or a shelf's metric whose labels contain label."""
    [pair] = tomllib.loads(cluster.config_path.read_text())["pairs"]
    [address] = [table["metrics_address"] for table in pair["controllers"] + pair["shelves"]
                 if table["name"] == node]
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
    return [float(value) for value in re.findall(rf"^{name}{{.*{label}.*}} (\S+)$", text, re.M)]


def make_settings(deployment: Deployment, pool_size: int) -> dict[str, str]:
    settings = dict(DEPLOYED_SETTINGS)
    settings["store.read_cache_size"] = str(min(
        DEFAULT_READ_CACHE_SIZE // deployment.pools_per_controller,
        int(pool_size * FILL_FRACTION / MIN_WORKING_SET_PER_READ_CACHE)))
    if not deployment.has_sync_and_tls:
        settings |= {"journal.sync": "false", "tls.mode": "never"}
    if deployment.has_production_map_cache:
        settings["store.map_cache_size"] = str(pool_size // CAPACITY_PER_PRODUCTION_MAP_CACHE)
    return settings


def check_tls(cluster: Cluster) -> None:
    """Fail unless the listeners for hosts, for the pair link and of the shelves all use TLS."""
    for name, address in list_listeners(cluster):
        connect_with_tls(cluster, name, address, client_name="manager").close()


def age_volumes(pair: AgedPair) -> None:
    """Fill the volumes, and then write as many bytes again to random blocks."""

    def read_write_counts() -> list[float]:
        assert load.process.poll() is None, f"the aging load has ended: {load.read_log()}"
        return [sum(read_metric(pair.cluster, controller, "pairstore_pool_requests_total",
                                'operation="write"')) for controller in CONTROLLERS]

    block_count = len(pair.volumes) // len(CONTROLLERS) * pair.volume_size_bytes // BLOCK_SIZE
    # A load with reads fills its volumes first.
    with BenchProcess(pair.load_cluster, *pair.volumes, overwrite=True, read_fraction=0.001,
                      block_size=BLOCK_SIZE, duration="24h", timeout="60s",
                      **pair.data_options) as load:
        initial_counts = read_write_counts()
        wait_until(lambda: all(count - initial_count >= block_count for count, initial_count
                               in zip(read_write_counts(), initial_counts)),
                   "the volumes are overwritten", AGING_TIMEOUT_SECONDS, interval=0.25)
        load.stop()


def get_host_nqn(volume: str) -> str:
    return f"nqn.2027-01.bench:{volume}"


def register_nvme_hosts(pair: AgedPair) -> None:
    for volume in pair.volumes:
        pair.cluster.run("host", "create", f"{volume}-host", "--nqn", get_host_nqn(volume),
                         "--allow-nqn-alone", "--output", pair.cluster.directory / f"{volume}.toml")
        pair.cluster.run("volume", "map", volume, f"{volume}-host")


@contextlib.contextmanager
def start_aged_pair(binary: Path, deployment: Deployment,
                    options: PairOptions) -> Iterator[AgedPair]:
    pool_size = options.capacity_bytes // deployment.pools_per_controller
    settings = make_settings(deployment, pool_size) | options.settings
    up_options = [f"--pools-per-controller={deployment.pools_per_controller}",
                  f"--pool-size={pool_size}", f"--journal-size={options.journal_size}",
                  "--timeout=4m", *(f"--set={key}={value}" for key, value in settings.items())]
    command_prefix = []
    if deployment.cpu_count:
        cpus = sorted(os.sched_getaffinity(0))[:deployment.cpu_count]
        command_prefix = ["taskset", "--cpu-list", ",".join(map(str, cpus))]
    directory = options.disk_directory if deployment.is_on_disk else options.memory_directory
    volume_size = MEBIBYTE * math.ceil(
        options.capacity_bytes * FILL_FRACTION / deployment.volumes_per_controller / MEBIBYTE)

    with start_pair(binary, directory, options.memory_directory, up_options,
                    command_prefix) as cluster:
        if settings["tls.mode"] == "always":
            check_tls(cluster)
        cluster.compression = deployment.compression
        # Placement gives each pool of a controller the same number of volumes.
        volumes = [cluster.create_volume(f"{controller}-aged{index}", str(volume_size), controller)
                   for index in range(deployment.volumes_per_controller)
                   for controller in CONTROLLERS]
        pair = AgedPair(cluster, dataclasses.replace(cluster, binary=options.load_generator),
                        volumes, volume_size)
        if deployment.redundancy:
            pair.data_options = {"redundancy": deployment.redundancy}
        age_volumes(pair)
        pair.check_fill()
        if deployment.has_nvme_hosts:
            register_nvme_hosts(pair)
        yield pair
