"""The target load, a survivor's capacity for its requests, and the limits of one volume."""

from typing import Callable

import deployed_scenarios
from aged_pair import BLOCK_SIZE, AgedPair, AgedTestbed
from deployed_scenarios import get_cpu_figures, get_latency_figures, get_thread_figures
from harness.cluster import JsonObject
from hot_volume_scenarios import start_nvme_queues
from speed_scenarios import run_json_command
from testbed import Figures, run_load_phase, start_cpu_meter

TARGET_REQUESTS_PER_SECOND = 400_000
READ_FRACTION = 0.75
POOL_WEIGHTS = [3, 2]  # 60% of the requests go to the pool of pair0-a.
MAX_SESSION_RATE = 25_000  # The busiest host, with about 77,000 requests/s, has four queues.
LOAD_THREAD_COUNT = 6  # As the roofline has.
CAPACITY_LOAD: dict[str, object] = {
    "read_fraction": READ_FRACTION, "block_size": BLOCK_SIZE, "hosts": 64, "queue_depth": 32,
    "skewed": True, "threads": LOAD_THREAD_COUNT}
NVME_QUEUES_PER_VOLUME = 4  # At a depth of 64, as many requests as CAPACITY_LOAD has in flight.
NBD_JOB_COUNT = 4
VOLUME_LOAD: dict[str, object] = {"hosts": 32, "queue_depth": 64, "skewed": True}
STREAM_LOAD: dict[str, object] = {
    "block_size": "1M", "sequential": True, "hosts": 8, "queue_depth": 8, "threads": 4}


def make_target_load(pair: AgedPair, requests_per_second: int) -> dict[str, object]:
    return {"rate": requests_per_second, "read_fraction": READ_FRACTION, "block_size": BLOCK_SIZE,
            "hosts": 64, "skewed": True, "burst_factor": 1.5, "threads": LOAD_THREAD_COUNT,
            "weight": POOL_WEIGHTS * (len(pair.volumes) // len(POOL_WEIGHTS)),
            "session_rate": MAX_SESSION_RATE}


def get_request_rate(report: JsonObject) -> Figures:
    return {"requests/s": report["write"]["per_second"] + report["read"]["per_second"]}


def measure_target_load(testbed: AgedTestbed) -> Figures:
    report = testbed.measure_load(**make_target_load(testbed.pair, testbed.target_rate))
    figures = get_latency_figures(report)
    del figures["writes/s"]
    return get_request_rate(report) | figures


def measure_capacity(testbed: AgedTestbed) -> Figures:
    report = testbed.measure_load(**CAPACITY_LOAD)
    return get_request_rate(report) | get_thread_figures(report) | get_cpu_figures(report)


def measure_nvme_capacity(testbed: AgedTestbed) -> Figures:
    """The requests of CAPACITY_LOAD from one NVMe/TCP host per volume. Requires a survivor."""
    processes = [process for volume in testbed.pair.volumes for process in start_nvme_queues(
        testbed, volume, "pair0-b", NVME_QUEUES_PER_VOLUME, BLOCK_SIZE, mixed=True)]
    run_load_phase(processes)  # Fills the volumes, so that every read is verified.
    get_server_cores = testbed.start_server_cpu_meter()
    rate = run_load_phase(processes)
    return {"requests/s": rate, "server CPU per request (us)": 1e6 * get_server_cores() / rate}


def measure_gateway(testbed: AgedTestbed) -> Figures:
    from harness.gateway import Gateway  # Only the NBD scenarios need python3-libnbd.

    volume = testbed.pair.volumes[0]
    gateway = testbed.cleanup.enter_context(Gateway(testbed.cluster, [volume]))
    get_gateway_cores = start_cpu_meter([gateway.process.pid])
    [job] = run_json_command(
        "fio", "--output-format=json", "--ioengine=nbd", "--time_based", "--group_reporting",
        f"--runtime={testbed.duration_seconds}", f"--size={testbed.volume_size}", "--rw=randrw",
        f"--rwmixread={100 * READ_FRACTION:.0f}", f"--bs={BLOCK_SIZE}", "--iodepth=64",
        f"--numjobs={NBD_JOB_COUNT}", "--refill_buffers", "--norandommap", "--randrepeat=0",
        "--random_distribution=zoned:32/1:24/9:44/90", f"--name={volume}",
        f"--uri={gateway.get_uri(volume)}")["jobs"]
    return {"requests/s": job["read"]["iops"] + job["write"]["iops"],
            "gateway CPU (cores)": get_gateway_cores()}


def measure_kills(testbed: AgedTestbed) -> Figures:
    return deployed_scenarios.measure_kills(
        testbed, make_target_load(testbed.pair, testbed.target_rate))


def make_volume_scenario(operation: str,
                         block_size: int = BLOCK_SIZE) -> Callable[[AgedTestbed], Figures]:
    """operation is "read" or "write"."""

    def measure_saturation(testbed: AgedTestbed) -> Figures:
        is_read = operation == "read"
        report = testbed.measure_load(
            testbed.pair.volumes[0], **VOLUME_LOAD, block_size=block_size,
            read_fraction=int(is_read), threads=8 if is_read else 4)
        return ({f"{operation}s/s": report[operation]["per_second"]} | get_thread_figures(report)
                | get_cpu_figures(report))

    return measure_saturation


def measure_streams(testbed: AgedTestbed) -> Figures:
    report = testbed.measure_load(testbed.pair.volumes[0], **STREAM_LOAD)
    return ({"MiB/s": report["write"]["mib_per_second"]} | get_thread_figures(report)
            | get_cpu_figures(report))
