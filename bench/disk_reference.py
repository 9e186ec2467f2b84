"""Compares a pair on a block device with fio: under the same load, and at saturation."""

import os
import time
from pathlib import Path
from typing import Callable

from aged_pair import BLOCK_SIZE, AgedTestbed
from deployed_scenarios import (
    PEAK_LOAD, PEAK_WRITES_PER_SECOND, get_cpu_figures, get_latency_figures)
from harness.cluster import JsonObject
from speed_scenarios import run_json_command
from target_scenarios import STREAM_LOAD, VOLUME_LOAD
from testbed import Figures

HALF_PEAK_LOAD = PEAK_LOAD | {"rate": PEAK_WRITES_PER_SECOND}  # Half of the requests are reads.
SECTOR_SIZE, PAGE_SIZE = 512, 4096
LOG_COPY_COUNT = 2
LOG_BATCH_MEBIBYTES = 4  # The largest batch of a local log.
PARITY_FACTOR = 1.5  # Of 4+2 stripes.
COLUMN_SIZE = 51 * PAGE_SIZE  # One disk's part of a full 4+2 stripe.
# The columns of a block device's stat file (Documentation/block/stat.rst in Linux).
READ_COUNT, READ_SECTORS, WRITE_COUNT, WRITE_SECTORS = 0, 2, 4, 6


def start_device_meter(directory: Path) -> Callable[[], list[float]]:
    """Return a function that gives the rate of each counter of directory's device since now."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    assert path.exists(), f"{directory} is not on a block device; choose another --disk-directory"
    start_time, start_counts = time.monotonic(), path.read_text().split()
    return lambda: [(int(count) - int(start_count)) / (time.monotonic() - start_time)
                    for count, start_count in zip(path.read_text().split(), start_counts)]


def make_fio_job(name: str, pattern: str, per_second: float, bytes_per_second: float) -> list[str]:
    block_size = PAGE_SIZE * max(1, round(bytes_per_second / max(per_second, 1) / PAGE_SIZE))
    return [f"--name={name}", f"--rw={pattern}", f"--bs={block_size}", f"--ba={PAGE_SIZE}",
            f"--rate_iops={max(1, round(bytes_per_second / block_size))}"]


def run_fio_jobs(testbed: AgedTestbed, *job_options: str) -> list[JsonObject]:
    """Run the jobs for the trial's duration, on a prewritten file beside the shelves' disks."""
    options = ["fio", "--output-format=json", f"--directory={testbed.cluster.directory}",
               "--filename=reference", f"--size={testbed.volume_size}", "--direct=1",
               "--ioengine=io_uring", "--iodepth=128", "--norandommap", "--randrepeat=0"]
    testbed.cleanup.callback((testbed.cluster.directory / "reference").unlink, missing_ok=True)
    run_json_command(*options, "--name=prewrite", "--rw=write", "--bs=1M")
    return list(run_json_command(*options, "--time_based", f"--runtime={testbed.duration_seconds}",
                                 *job_options)["jobs"])


def replay_device_load(testbed: AgedTestbed, rates: list[float],
                       host_writes_per_second: float) -> Figures:
    """Attribute the bytes beyond the log's copies to full columns, and other writes to the log."""
    log_bytes = LOG_COPY_COUNT * BLOCK_SIZE * host_writes_per_second
    data_bytes = max(0, rates[WRITE_SECTORS] * SECTOR_SIZE - log_bytes)
    data_count = data_bytes / COLUMN_SIZE
    log_count = max(rates[WRITE_COUNT] - data_count, log_bytes / COLUMN_SIZE)
    log, data, read = run_fio_jobs(
        testbed, "--rate_process=poisson",
        *make_fio_job("log", "write", log_count, log_bytes), "--sync=dsync",
        *make_fio_job("data", "randwrite", data_count, data_bytes),
        *make_fio_job("read", "randread", rates[READ_COUNT], rates[READ_SECTORS] * SECTOR_SIZE))
    return {
        "fio synced write p99 (ms)": log["write"]["clat_ns"]["percentile"]["99.000000"] / 1e6,
        "fio read p99 (ms)": read["read"]["clat_ns"]["percentile"]["99.000000"] / 1e6,
        "fio writes (MiB/s)": (log["write"]["bw_bytes"] + data["write"]["bw_bytes"]) / 2**20,
        "fio writes/s": log["write"]["iops"] + data["write"]["iops"],
        "fio reads/s": read["read"]["iops"],
    }


def measure_half_peak_beside_fio(testbed: AgedTestbed) -> Figures:
    load = testbed.start_load(**HALF_PEAK_LOAD)
    get_device_rates = start_device_meter(testbed.cluster.directory)
    cores = testbed.measure_cores(load)
    rates = get_device_rates()  # Before the read-back.
    figures = get_latency_figures(load.stop() | cores)
    reference = replay_device_load(testbed, rates, figures["writes/s"])
    ratio = figures["write p99 (ms)"] / reference["fio synced write p99 (ms)"]
    return {"write p99 / fio's": ratio} | figures | reference | {
        "device writes (MiB/s)": rates[WRITE_SECTORS] * SECTOR_SIZE / 2**20,
        "device writes/s": rates[WRITE_COUNT],
        "device reads/s": rates[READ_COUNT],
    }


def saturate_volume(testbed: AgedTestbed, **options: object) -> tuple[JsonObject, list[float]]:
    """Return the load's report, and the rates of the device's counters during it."""
    load = testbed.start_load(testbed.pair.volumes[0], **options)
    get_device_rates = start_device_meter(testbed.cluster.directory)
    cores = testbed.measure_cores(load)
    rates = get_device_rates()
    return load.stop() | cores, rates


def replay_logged_streams(testbed: AgedTestbed) -> float:
    """Return the hosts' MiB/s at which fio saturates the device with both logs and the stripes.

    Each log has one synced batch in flight, as a local log has. The flows set the jobs' shares.
    """
    log_options = ["--rw=write", "--bs=1M", "--sync=dsync", "--flow=2", *(
        f"--{option}={LOG_BATCH_MEBIBYTES}"
        for option in ("iodepth", "iodepth_batch_submit", "iodepth_batch_complete_min"))]
    third = testbed.pair.volume_size_bytes // 3 // 2**20
    log, _, _ = run_fio_jobs(
        testbed, f"--size={third}M", "--name=owner", *log_options,
        "--name=partner", *log_options, f"--offset={third}M",
        "--name=stripes", "--rw=write", "--bs=1M", "--iodepth=8", "--flow=3",
        f"--offset={2 * third}M")
    return float(log["write"]["bw_bytes"] / 2**20)


def measure_streams_beside_fio(testbed: AgedTestbed) -> Figures:
    report, rates = saturate_volume(testbed, **STREAM_LOAD)
    [job] = run_fio_jobs(testbed, "--name=stream", "--rw=write", "--bs=1M", "--iodepth=32")
    mebibytes, fio_mebibytes = report["write"]["mib_per_second"], job["write"]["bw_bytes"] / 2**20
    return {"share of fio after parity (%)": 100 * PARITY_FACTOR * mebibytes / fio_mebibytes,
            "MiB/s": mebibytes, "fio (MiB/s)": fio_mebibytes,
            "fio with both logs (MiB/s)": replay_logged_streams(testbed),
            "device writes (MiB/s)": rates[WRITE_SECTORS] * SECTOR_SIZE / 2**20
            } | get_cpu_figures(report)


def measure_reads_beside_fio(testbed: AgedTestbed) -> Figures:
    """The reads are uniform, so that few of them hit the read cache."""
    report, rates = saturate_volume(testbed, **VOLUME_LOAD | {"skewed": False}, threads=8,
                                    block_size=BLOCK_SIZE, read_fraction=1)
    [job] = run_fio_jobs(testbed, "--name=read", "--rw=randread", f"--bs={BLOCK_SIZE}",
                         "--numjobs=4", "--group_reporting")
    return {"share of fio (%)": 100 * report["read"]["per_second"] / job["read"]["iops"],
            "reads/s": report["read"]["per_second"], "fio reads/s": job["read"]["iops"],
            "device reads/s": rates[READ_COUNT]} | get_cpu_figures(report)
