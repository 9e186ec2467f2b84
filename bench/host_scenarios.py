"""Stock hosts on an aged pair: the share of their healthy rate that a survivor sustains."""

import concurrent.futures
import contextlib
import tempfile
import time
from pathlib import Path
from typing import Callable

from aged_pair import BLOCK_SIZE, AgedTestbed, get_host_nqn
from deployed_scenarios import PEAK_WRITES_PER_SECOND
from harness.cluster import CONTROLLERS
from harness.nvme_initiator import get_namespace_id, wait_for_path
from nvme_load import run_nvme_load
from speed_scenarios import run_json_command
from testbed import Figures, kill_home_owner

NBD_JOBS_PER_VOLUME = 2
POSTGRES_VOLUME_SIZE = "512M"


def compare_survivor(testbed: AgedTestbed, unit: str, measure_rate: Callable[[], float]) -> Figures:
    get_server_cores = testbed.start_server_cpu_meter()
    healthy_rate, healthy_cores = measure_rate(), get_server_cores()
    kill_home_owner(testbed)
    get_server_cores = testbed.start_server_cpu_meter()
    survivor_rate, survivor_cores = measure_rate(), get_server_cores()
    return {"survivor's share (%)": 100 * survivor_rate / healthy_rate,
            f"healthy {unit}": healthy_rate, f"survivor {unit}": survivor_rate,
            "healthy server CPU (cores)": healthy_cores,
            "survivor server CPU (cores)": survivor_cores}


def measure_nbd_hosts(testbed: AgedTestbed) -> Figures:
    from harness.gateway import Gateway  # Only these scenarios need python3-libnbd.

    volumes = testbed.pair.volumes
    gateway = testbed.cleanup.enter_context(Gateway(testbed.cluster, volumes))
    job_rate = PEAK_WRITES_PER_SECOND // len(volumes) // NBD_JOBS_PER_VOLUME
    command = [
        "fio", "--output-format=json", "--ioengine=nbd", "--time_based", "--group_reporting",
        f"--runtime={testbed.duration_seconds}", f"--size={testbed.volume_size}", "--rw=randrw",
        f"--bs={BLOCK_SIZE}", "--iodepth=32", f"--numjobs={NBD_JOBS_PER_VOLUME}",
        f"--rate_iops={job_rate},{job_rate}", "--rate_process=poisson", "--refill_buffers",
        "--random_distribution=zoned:32/1:24/9:44/90", "--norandommap", "--randrepeat=0",
        *(option for volume in volumes
          for option in (f"--name={volume}", f"--uri={gateway.get_uri(volume)}"))]
    return compare_survivor(
        testbed, "writes/s", lambda: float(run_json_command(*command)["jobs"][0]["write"]["iops"]))


def run_nvme_host(address: str, subsystem_nqn: str, host_nqn: str, namespace_id: int,
                  block_count: int, requests_per_second: float, duration_seconds: int) -> float:
    path = wait_for_path(address, subsystem_nqn, host_nqn)
    rate = run_nvme_load(path.io_queue, namespace_id, block_count, requests_per_second,
                         duration_seconds)
    path.disconnect()
    return rate


def measure_nvme_hosts(testbed: AgedTestbed) -> Figures:
    """Each volume has its own host process, which connects to the current owner."""
    cluster, volumes = testbed.cluster, testbed.pair.volumes

    def measure_rate() -> float:
        pools = {pool["name"]: pool for pool in cluster.get_pools()}
        subsystems = {subsystem["pool"]: subsystem
                      for subsystem in cluster.run_json("nvme", "list")["subsystems"]}
        hosts = []
        for volume in cluster.run_json("volume", "list")["volumes"]:
            subsystem = subsystems[volume["pool"]]
            owner_index = CONTROLLERS.index(pools[volume["pool"]]["current_owner"])
            hosts.append((
                subsystem["addresses"][owner_index], subsystem["nqn"], get_host_nqn(volume["name"]),
                get_namespace_id(cluster, volume["name"]), volume["size_bytes"] // BLOCK_SIZE,
                2 * PEAK_WRITES_PER_SECOND / len(volumes), testbed.duration_seconds))
        with concurrent.futures.ProcessPoolExecutor(len(hosts)) as executor:
            return sum(executor.map(run_nvme_host, *zip(*hosts)))

    return compare_survivor(testbed, "writes/s", measure_rate)


def measure_postgres(testbed: AgedTestbed) -> Figures:
    """pgbench is not paced. Its database is on a new volume of pair0-a."""
    from databases.file_system import FileSystem
    from databases.postgres import Postgres, stop_pgbench
    from harness.gateway import Gateway
    from harness.namespace import Namespace

    def measure_rate() -> float:
        with database.run_pgbench() as pgbench:
            time.sleep(testbed.duration_seconds)
            return stop_pgbench(pgbench) / testbed.duration_seconds

    enter_context = testbed.cleanup.enter_context
    log_file = enter_context((testbed.cluster.directory / "log" / "postgres.log").open("w"))
    enter_context(contextlib.redirect_stdout(log_file))
    volume = testbed.create_trial_volume("postgres", POSTGRES_VOLUME_SIZE, "pair0-a")
    uri = enter_context(Gateway(testbed.cluster, [volume])).get_uri(volume)
    directory = enter_context(tempfile.TemporaryDirectory(prefix="pairstore-"))
    namespace = enter_context(contextlib.closing(Namespace()))
    database = Postgres(namespace, [FileSystem(namespace, "ext4", uri, Path(directory, "data"))])
    database.create_database()
    with database.run_until_host_crash():
        return compare_survivor(testbed, "commits/s", measure_rate)
