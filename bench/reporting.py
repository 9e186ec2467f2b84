"""Describes the machine, and prints the figures of all trials."""

import itertools
import json
import os
import statistics
import subprocess
from pathlib import Path

# The value of each trial, by scenario and figure, and then by binary.
Results = dict[tuple[str, str], dict[Path, list[float]]]


def describe_storage(directory: Path) -> str:
    output = subprocess.check_output(["df", "--output=fstype,source", directory], text=True)
    file_system, device = output.splitlines()[1].split(maxsplit=1)
    return f"{directory} ({file_system} on {device})"


def describe_environment(journal_storage: str, disk_storage: str, trial_count: int,
                         duration_seconds: int) -> dict[str, str]:
    lscpu = json.loads(subprocess.check_output(["lscpu", "--json"], env={"LC_ALL": "C"}))["lscpu"]
    model = next(entry["data"] for entry in lscpu if entry["field"] == "Model name:")
    return {
        "cpu": f"{len(os.sched_getaffinity(0))} x {model}, "
               f"load average {os.getloadavg()[0]:.1f} at the start",
        "journals": journal_storage,
        "disks": disk_storage,
        "polling": "event loops poll under load and block when idle",
        "trials": f"{trial_count} of {duration_seconds} s, over loopback TCP",
    }


def format_value(value: float) -> str:
    return f"{value:,.{2 if value < 10 else 1 if value < 1000 else 0}f}"


def print_table(environment: dict[str, str], results: Results) -> None:
    for name, description in environment.items():
        print(f"{name + ':':10}{description}")
    print(f"\n{'':42}{'MIN':>10}{'MEDIAN':>10}{'MAX':>10}")
    for scenario, keys in itertools.groupby(results, key=lambda key: key[0]):
        print(scenario)
        for key in keys:
            for binary, values in results[key].items():
                cells = "".join(f"{format_value(value):>10}"
                                for value in (min(values), statistics.median(values), max(values)))
                print(f"  {key[1]:40}{cells}" + (f"  {binary}" if len(results[key]) > 1 else ""))


def print_json(environment: dict[str, str], results: Results) -> None:
    rows = [{"scenario": scenario, "figure": figure, "binary": str(binary), "values": values}
            for (scenario, figure), values_by_binary in results.items()
            for binary, values in values_by_binary.items()]
    print(json.dumps({"environment": environment, "results": rows}, indent=2))
