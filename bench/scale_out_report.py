"""Combines the results of all machines into one table, with a column for each cluster."""

import collections
import json
import statistics
from pathlib import Path
from typing import Iterable, Iterator

from harness.cluster import JsonObject
from reporting import format_value
from scale_out_load import TIMELINE_INTERVAL_SECONDS
from scale_out_machine import CPU_STATES, get_role

RAMP_UP_SECONDS = 2
REACTION_SECONDS = 10  # From the start of a fault to the phase whose rate is reported.
# A written byte goes to the partner once, and to three shelves 1.5 times.
MIN_SENT_BYTES_PER_HOST_BYTE = 2.5
TARGET_SENT_BYTES_PER_HOST_BYTE = 3.1

Run = dict[str, JsonObject]  # The results of one step, by machine.
Rows = Iterator[tuple[str, str]]


def compute_spread(values: Iterable[float], is_low_worse: bool = False) -> list[float]:
    """Return the values that half of the machines, 90% of them and the last one reach."""
    ordered = sorted(values, reverse=is_low_worse)
    return [ordered[min(len(ordered) - 1, int(len(ordered) * share))] for share in (0.5, 0.9, 1)]


def format_spread(values: Iterable[float], is_low_worse: bool = False) -> str:
    return " / ".join(map(format_value, compute_spread(values, is_low_worse)))


def select_role(run: Run, role: str) -> Run:
    return {name: result for name, result in run.items() if get_role(name) == role}


def subtract_counters(result: JsonObject, start: float, end: float) -> dict[str, float]:
    """Return the growth of each counter between two seconds of the run."""
    growth: dict[str, float] = collections.defaultdict(float)
    previous: dict[str, float] = {}
    for sample in result["samples"][int(start):int(end) + 1]:
        for name, value in sample.items():
            growth[name] += max(0, value - previous.get(name, value))
        previous |= sample
    return growth


def compute_gauge_mean(result: JsonObject, name: str, start: float, end: float) -> float:
    return statistics.fmean(sample.get(f"current_{name}", 0)
                            for sample in result["samples"][int(start):int(end) + 1])


def list_intervals(load: JsonObject, start: float, end: float) -> list[JsonObject]:
    offset = load["load_start_time"] - load["start_time"]
    return [interval for interval in load["report"]["timeline"]
            if start <= offset + interval["start_seconds"] < end]


def compute_write_rate(load: JsonObject, start: float, end: float) -> float:
    count = sum(interval["write_count"] for interval in list_intervals(load, start, end))
    return float(count / (end - start))


def describe_phase(run: Run, start: float, end: float, network_rate: float) -> Rows:
    loads = select_role(run, "load").values()
    rates = [compute_write_rate(load, start, end) for load in loads]
    yield "writes/s", format_value(sum(rates))
    yield "writes/s of a pool", format_spread(rates, is_low_worse=True)
    yield "longest pause in a pool, ms", format_spread(
        max(interval["longest_pause_ms"]
            for interval in list_intervals(load, start - TIMELINE_INTERVAL_SECONDS, end))
        for load in loads)
    growth = {role: [subtract_counters(result, start, end)
                     for result in select_role(run, role).values()]
              for role in ("controller", "shelf", "load")}

    def sum_counter(role: str, name: str) -> float:
        return sum(counters[name] for counters in growth[role])

    if host_bytes := sum_counter("controller", "pool_written_bytes"):
        reply_bytes = sum_counter("controller", "pool_read_bytes")
        for label, byte_count in (
                ("sent by controllers", sum_counter("controller", "sent_bytes") - reply_bytes),
                ("received by controllers", sum_counter("controller", "received_bytes")),
                ("sent by shelves", sum_counter("shelf", "sent_bytes")),
                ("written by shelves", sum_counter("shelf", "shelf_written_bytes")),
                ("logged by shelves", sum_counter("shelf", "shelf_log_written_bytes")),
                *((f"checkpointed {source}", sum_counter("controller", source))
                  for source in ("host_data", "relocated_data", "metadata"))):
            yield f"{label} per host byte", f"{byte_count / host_bytes:.2f}"
        for factor in (MIN_SENT_BYTES_PER_HOST_BYTE, TARGET_SENT_BYTES_PER_HOST_BYTE):
            if network_rate:
                share = host_bytes / (end - start) / (network_rate / factor)
                yield f"share of iperf3's total / {factor}", f"{share:.0%}"
    for role, machines in growth.items():
        if tick_count := sum(sum_counter(role, state) for state in CPU_STATES):
            node, stolen = sum_counter(role, "node_ticks"), sum_counter(role, "steal")
            idle = sum_counter(role, "idle") + sum_counter(role, "iowait")
            yield f"{role} CPU: node, other, stolen, idle", ", ".join(
                f"{ticks / tick_count:.0%}"
                for ticks in (node, tick_count - node - stolen - idle, stolen, idle))
            yield f"{role} disk busy, %", format_spread(
                counters["disk_busy_ms"] / 10 / (end - start) for counters in machines)
            yield f"{role} unacknowledged in sockets, MB", format_spread(
                compute_gauge_mean(result, "unacknowledged_bytes", start, end) / 1e6
                for result in select_role(run, role).values())
    yield "journal used, %", format_spread(
        100 * compute_gauge_mean(result, "journal_used_bytes", start, end)
        / max(1, compute_gauge_mean(result, "journal_size_bytes", start, end))
        for result in select_role(run, "controller").values())


def describe_load(run: Run, network_rate: float) -> Rows:
    manager = run["manager"]
    fault_start, fault_end, duration = (
        manager[key] for key in ("fault_start", "fault_end", "duration"))
    phases = {"": (RAMP_UP_SECONDS, duration)}
    if fault_end:
        settled = min(fault_start + REACTION_SECONDS, fault_end)
        phases |= {"before: ": (RAMP_UP_SECONDS, fault_start), "fault: ": (fault_start, settled),
                   f"after {REACTION_SECONDS} s: ": (settled, fault_end),
                   "recovery: ": (fault_end, duration)}
    for prefix, (start, end) in phases.items():
        if start < end:
            yield from ((prefix + label, value)
                        for label, value in describe_phase(run, start, end, network_rate))
    reports = [load["report"] for load in select_role(run, "load").values()]
    for kind in ("write", "read"):
        for percentile in ("p50", "p99") if reports[0][kind]["count"] else ():
            yield f"{kind} {percentile} of a pool, ms", format_spread(
                report[kind][f"{percentile}_us"] / 1000 for report in reports)
    median_p99, tail_p99, _ = compute_spread(report["write"]["p99_us"] for report in reports)
    yield "write p99 of the 90th-percentile pool / the median's", f"{tail_p99 / median_p99:.1f}"
    yield "longest pause of a host, ms", format_spread(
        volume["longest_pause_ms"] for report in reports for volume in report["volumes"])
    if recoveries := [result["recovery_seconds"] for result in run.values()
                      if "recovery_seconds" in result]:
        yield "end of the fault until its repair, s", format_spread(recoveries)
    final_pools = manager["final_pools"]
    faulty_pairs = {name.partition("-")[0] for name, result in run.items()
                    if "recovery_seconds" in result}
    change_counts = {True: 0, False: 0}
    for initial, final in zip(manager["initial_pools"], final_pools):
        if initial["epoch"] and final["epoch"]:  # 0 if `status` has timed out.
            is_faulty = final["name"].partition("-")[0] in faulty_pairs
            change_counts[is_faulty] += final["epoch"] - initial["epoch"]
    yield "changes of owner in pairs with a fault, in others", (
        f"{change_counts[True]}, {change_counts[False]}")
    yield "at the start: in sync", str(
        sum(pool["mirror_state"] == "in_sync" for pool in manager["initial_pools"]))
    yield "at the end: in sync, with local logs", ", ".join(
        str(sum(pool[key] == value for pool in final_pools))
        for key, value in (("mirror_state", "in_sync"), ("log_location", "controllers")))
    yield "load machines, requests, errors, mismatches", ", ".join(f"{count:,}" for count in (
        len(reports),
        sum(report[kind]["count"] for report in reports for kind in ("write", "read")),
        *(sum(report[key] for report in reports) for key in ("error_count", "mismatch_count"))))


def list_controller_rates(run: Run) -> list[float]:
    return [sum(result["bytes_per_second"].values())
            for result in select_role(run, "controller").values()]


def describe_run(step: str, run: Run, network_rate: float) -> Rows:
    if step == "network":
        rates = [rate / 1e6 for rate in list_controller_rates(run)]
        yield "MB/s from all controllers", format_value(sum(rates))
        yield "MB/s from a controller", format_spread(rates, is_low_worse=True)
    elif step == "prepare":
        for label, seconds in run["manager"]["seconds"].items():
            yield f"{label}, s", f"{seconds:.3f}"
        if loads := select_role(run, "load").values():
            yield "fill a pool and read it back, s", format_spread(
                load["fill_seconds"] for load in loads)
    else:
        yield from describe_load(run, network_rate)


def describe_timeline(run: Run) -> Rows:
    loads = select_role(run, "load")
    for pair in sorted({name.partition("-")[0] for name in loads}):
        pair_loads = [loads[f"{pair}-{side}-load"] for side in "ab"]
        yield f"{pair}: writes/s in each second", " ".join(
            f"{sum(compute_write_rate(load, second, second + 1) for load in pair_loads):.0f}"
            for second in range(int(run["manager"]["duration"])))


def print_report(directory: Path, includes_timelines: bool) -> None:
    runs: dict[tuple[float, str, str], Run] = collections.defaultdict(dict)
    for path in directory.rglob("*.*.*.*.json"):
        result = json.loads(path.read_text())
        runs[result["start_time"], result["step"], result["site"]][result["machine"]] = result
    if not runs:
        raise SystemExit(f"{directory} has no results; copy each --output directory there")
    machine_count = max(map(len, runs.values()))
    for key, run in list(runs.items()):
        if key[1] != "prepare" and len(run) < machine_count:
            print(f"Omitted: {key[1]} on {key[2]}, with results of {len(runs.pop(key))} machines.")
    network_rates = [sum(list_controller_rates(run)) for (_, step, _), run in runs.items()
                     if step == "network"]
    sites = sorted({site for _, _, site in runs})
    # The value of each run, by step, label and site.
    cells: dict[str, dict[str, dict[str, list[str]]]] = collections.defaultdict(dict)
    for (_, step, site), run in sorted(runs.items()):
        rows = list(describe_run(step, run, statistics.median(network_rates or [0])))
        for label, value in rows + list(describe_timeline(run) if includes_timelines
                                        and step not in ("network", "prepare") else ()):
            cells[step].setdefault(label, collections.defaultdict(list))[site].append(value)
    print("Semicolons separate runs. A / B / C is the median, the 90th percentile and the worst.")
    for step, values_by_label in cells.items():
        print(f"\n| {step} | {' | '.join(sites)} |\n|{'---|' * (len(sites) + 1)}")
        for label, values in values_by_label.items():
            print(f"| {label} | {' | '.join('; '.join(values[site]) for site in sites)} |")
