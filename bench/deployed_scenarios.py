"""Native hosts on an aged pair: latency at peak, capacity, and the pause at a kill."""

import os
import signal
import statistics
import time
from typing import Optional

from aged_pair import BLOCK_SIZE, MEBIBYTE, AgedTestbed
from harness.bench_process import BenchProcess
from harness.cluster import CONTROLLERS, JsonObject
from harness.redundancy import wait_for_redundancy
from pause_scenarios import give_back
from speed_scenarios import IMAGING_LOAD, measure_idle
from testbed import Figures, kill_home_owner

PEAK_WRITES_PER_SECOND = 60_000  # Of a pair, beside as many reads.
PEAK_REQUESTS_PER_SECOND = 2 * PEAK_WRITES_PER_SECOND
PEAK_LOAD: dict[str, object] = {
    "rate": PEAK_REQUESTS_PER_SECOND, "read_fraction": 0.5, "block_size": BLOCK_SIZE, "hosts": 64,
    "skewed": True, "burst_factor": 2, "threads": 4}  # Each thread polls, and so takes a core.
CAPACITY_LOAD: dict[str, object] = {
    "read_fraction": 0.5, "block_size": BLOCK_SIZE, "hosts": 64, "queue_depth": 32, "skewed": True}
# The burst is the first tenth of each second of the load.
KILL_PHASE_SECONDS = {"in a burst": 0.03, "between bursts": 0.5}
TIMELINE_INTERVAL_SECONDS = 0.01
THREAD_FIGURE_PREFIX = "thread "
MIN_REPORTED_THREAD_CORES = 0.02
IDLE_DELAY_SECONDS = 11  # Heartbeat datagrams stop 10 s after a pool's last request.


def get_cpu_figures(report: JsonObject) -> Figures:
    return {f"CPU of {name} (cores)": cores for name, cores in report["process_cores"].items()}


def get_thread_figures(report: JsonObject) -> Figures:
    """Return the servers' CPU time per request by thread name, and the busiest such thread."""
    rate = report["write"]["per_second"] + report["read"]["per_second"]
    figures = {"server CPU per request (us)": 1e6 * report["server_cores"] / rate,
               "generator CPU per request (us)": 1e6 * report["process_cores"]["generator"] / rate}
    for name, cores in sorted(report["thread_cores"].items()):
        if sum(cores) >= MIN_REPORTED_THREAD_CORES:
            figures[f"{THREAD_FIGURE_PREFIX}{name} (us)"] = 1e6 * sum(cores) / rate
            figures[f"busiest {name} (%)"] = 100 * max(cores)
    return figures


def get_latency_figures(report: JsonObject) -> Figures:
    return {
        "writes/s": report["write"]["per_second"],
        "write p99 (ms)": report["write"]["p99_us"] / 1000,
        "read p99 (ms)": report["read"]["p99_us"] / 1000,
        "p99.9 (ms)": max(report["write"]["p999_us"], report["read"]["p999_us"]) / 1000,
        "write p50 (ms)": report["write"]["p50_us"] / 1000,
        "read p50 (ms)": report["read"]["p50_us"] / 1000,
        "longest pause (ms)": report["longest_pause_ms"],
        "send delay p99 (ms)": report["send_delay"]["p99_us"] / 1000,
    } | get_cpu_figures(report)


def make_peak_load(testbed: AgedTestbed) -> dict[str, object]:
    return PEAK_LOAD | {"rate": testbed.peak_rate}


def measure_peak(testbed: AgedTestbed) -> Figures:
    return get_latency_figures(testbed.measure_load(**make_peak_load(testbed)))


def measure_peak_through_kill(testbed: AgedTestbed) -> Figures:
    """The pause, its backlog and the survivor's cold caches all count."""
    load = testbed.start_load(**make_peak_load(testbed))
    time.sleep(1)
    kill_home_owner(testbed)
    return get_latency_figures(testbed.measure_cores(load) | load.stop())


def measure_capacity(testbed: AgedTestbed) -> Figures:
    report = testbed.measure_load(**CAPACITY_LOAD)
    return {"writes/s": report["write"]["per_second"],
            "multiple of the peak": report["write"]["per_second"] / PEAK_WRITES_PER_SECOND,
            **get_cpu_figures(report)}


def measure_depth_one(testbed: AgedTestbed) -> Figures:
    report = testbed.measure_load(testbed.pair.volumes[0], hosts=1, queue_depth=1,
                                  block_size=BLOCK_SIZE, read_fraction=0.5)
    return {f"{operation} {percentile} (us)": report[operation][f"{percentile}_us"]
            for percentile in ("p50", "p99") for operation in ("write", "read")
            } | get_cpu_figures(report)


def measure_idle_after_heartbeats(testbed: AgedTestbed) -> Figures:
    get_server_cores = testbed.start_server_cpu_meter()
    time.sleep(IDLE_DELAY_SECONDS)
    initial_percent = 100 * get_server_cores()
    return measure_idle(testbed) | {f"in the first {IDLE_DELAY_SECONDS} s (%)": initial_percent}


def kill_and_restore(testbed: AgedTestbed, load: BenchProcess,
                     phase_seconds: float) -> tuple[float, float]:
    """Return the times of the kill and of the restart, in seconds since the start of load."""
    cluster = testbed.cluster
    process_id = cluster.get_process_id("pair0-a")
    time.sleep(2 + (phase_seconds - load.get_elapsed_seconds()) % 1)
    kill_seconds = load.get_elapsed_seconds()
    os.kill(process_id, signal.SIGKILL)  # `dev kill` starts too slowly to hit a burst.
    time.sleep(1)
    cluster.wait_for_pools(state="online", current_owner="pair0-b")
    time.sleep(1)
    restart_seconds = load.get_elapsed_seconds()
    cluster.run_dev("start", "pair0-a")
    wait_for_redundancy(cluster)
    give_back(cluster)
    wait_for_redundancy(cluster)
    return kill_seconds, restart_seconds


def measure_kills(testbed: AgedTestbed,
                  load_options: Optional[dict[str, object]] = None) -> Figures:
    """Kill pair0-a repeatedly under one load, which also runs through each restart and giveback."""

    def get_pause_ms(start_seconds: float, end_seconds: float) -> float:
        intervals = report["timeline"][int(start_seconds / TIMELINE_INTERVAL_SECONDS):
                                       int(end_seconds / TIMELINE_INTERVAL_SECONDS)]
        return max(float(interval["longest_pause_ms"]) for interval in intervals)

    load = testbed.start_load(**(load_options or make_peak_load(testbed)), duration="2h",
                              interval=f"{TIMELINE_INTERVAL_SECONDS}s")
    phases = [list(KILL_PHASE_SECONDS)[index % 2] for index in range(testbed.kill_count)]
    periods = [kill_and_restore(testbed, load, KILL_PHASE_SECONDS[phase]) for phase in phases]
    report = load.stop()
    pauses = [get_pause_ms(*period) for period in periods]
    figures = {"worst pause (ms)": max(pauses), "median pause (ms)": statistics.median(pauses)}
    for phase in dict.fromkeys(phases):
        figures[f"worst pause {phase} (ms)"] = max(
            pause for pause, kill_phase in zip(pauses, phases) if kill_phase == phase)
    return figures | {
        "worst in the second before a kill (ms)":
            max(get_pause_ms(kill_seconds - 1, kill_seconds) for kill_seconds, _ in periods),
        "worst with rejoins and givebacks (ms)": report["longest_pause_ms"],
        "writes/s": report["write"]["per_second"],
    }


def measure_kills_beside_imaging(testbed: AgedTestbed) -> Figures:
    size = str(testbed.pair.volume_size_bytes // 4 // MEBIBYTE * MEBIBYTE)
    volumes = [testbed.create_trial_volume(f"{controller}-imaging", size, controller)
               for controller in CONTROLLERS]
    imaging = testbed.start_load(*volumes, **IMAGING_LOAD)
    return measure_kills(testbed) | {"imaging (MiB/s)": imaging.stop()["write"]["mib_per_second"]}
