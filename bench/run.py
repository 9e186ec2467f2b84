#!/usr/bin/python3
"""Measure the takeover pause and the sustained write rate of a local pair.

The pair is temporary and has the default settings. See docs/benchmarks.md.
"""

import argparse
import collections
import contextlib
import itertools
import json
import os
import shlex
import signal
import statistics
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from harness.cluster import BUILD_DIRECTORY, Cluster  # noqa: E402
from pause_scenarios import PAUSE_SCENARIOS  # noqa: E402
from speed_scenarios import SPEED_SCENARIOS  # noqa: E402
from testbed import Figures, Testbed, restore_pair, start_pair, store_data  # noqa: E402

SCENARIOS = PAUSE_SCENARIOS | SPEED_SCENARIOS
GROUPS = {"headline": ["kill", "saturation"], "pauses": list(PAUSE_SCENARIOS),
          "speeds": list(SPEED_SCENARIOS), "all": list(SCENARIOS)}

# The value of each trial, by scenario and figure, and then by binary.
Results = dict[tuple[str, str], dict[Path, list[float]]]


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"'{text}' is not a positive integer")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("scenarios", nargs="*", metavar="SCENARIO", default=["headline"],
        help=f"default: headline. One of: {', '.join([*GROUPS, *SCENARIOS])}")
    add("--binary", type=Path, action="append",
        help="default: build/pairstore. Repeat it to time several builds alternately")
    add("--trials", type=parse_positive_integer, default=3, help="default: 3")
    add("--duration", type=lambda text: parse_positive_integer(text.removesuffix("s")), default=6,
        metavar="SECONDS", help="of each trial's load; default: 6")
    add("--directory", type=Path, default=Path("/var/tmp"),
        help="where disks and journals are stored; default: /var/tmp")
    add("--journal-directory", type=Path, help="store the journals here instead, such as /dev/shm")
    add("--volume-size", default="256M", help="default: 256M")
    add("--stored-data", metavar="SIZE", help="written to pair0-a first, to enlarge its block map")
    add("--up-options", type=shlex.split, default=[],
        help="passed to `dev up`, as in --up-options='--pools-per-controller 2'")
    add("--json", action="store_true", help="print every trial's values as JSON")
    arguments = parser.parse_args()

    arguments.scenarios = [name for key in arguments.scenarios for name in GROUPS.get(key, [key])]
    arguments.binary = arguments.binary or [BUILD_DIRECTORY / "pairstore"]
    for name in set(arguments.scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenario '{name}'; --help lists the scenarios")
    for binary in arguments.binary:
        if not binary.is_file():
            parser.error(f"{binary} does not exist; run scripts/build.sh")
    for directory in (arguments.directory, arguments.journal_directory):
        if directory and not directory.is_dir():
            parser.error(f"{directory} is not a directory; create it first")
    return arguments


def describe_storage(directory: Path) -> str:
    output = subprocess.check_output(["df", "--output=fstype,source", directory], text=True)
    file_system, device = output.splitlines()[1].split(maxsplit=1)
    return f"{directory} ({file_system} on {device})"


def describe_environment(arguments: argparse.Namespace) -> dict[str, str]:
    lscpu = json.loads(subprocess.check_output(["lscpu", "--json"], env={"LC_ALL": "C"}))["lscpu"]
    model = next(entry["data"] for entry in lscpu if entry["field"] == "Model name:")
    return {
        "cpu": f"{len(os.sched_getaffinity(0))} x {model}, "
               f"load average {os.getloadavg()[0]:.1f} at the start",
        "journals": describe_storage(arguments.journal_directory or arguments.directory),
        "disks": describe_storage(arguments.directory),
        "polling": "event loops poll under load and block when idle",
        "trials": f"{arguments.trials} of {arguments.duration} s, over loopback TCP",
    }


def run_trial(scenario: str, cluster: Cluster, arguments: argparse.Namespace) -> Figures:
    cleanup = contextlib.ExitStack()
    try:
        restore_pair(cluster)
        return SCENARIOS[scenario](
            Testbed(cluster, arguments.duration, arguments.volume_size, cleanup))
    except Exception:
        for node, log in cluster.read_logs().items():
            print(f"log of {node}:", *log.splitlines()[-20:], sep="\n  ", file=sys.stderr)
        raise
    finally:
        cleanup.close()


def run_trials(clusters: list[Cluster], arguments: argparse.Namespace) -> Results:
    if arguments.stored_data:
        for cluster in clusters:
            store_data(cluster, arguments.stored_data)
    results: Results = collections.defaultdict(dict)
    for scenario, trial in itertools.product(arguments.scenarios, range(arguments.trials)):
        print(f"{scenario}: trial {trial + 1} of {arguments.trials}", file=sys.stderr)
        for cluster in clusters:
            for figure, value in run_trial(scenario, cluster, arguments).items():
                results[scenario, figure].setdefault(cluster.binary, []).append(value)
    return results


def print_table(environment: dict[str, str], results: Results) -> None:
    for name, description in environment.items():
        print(f"{name + ':':10}{description}")
    print(f"\n{'':40}{'MIN':>10}{'MEDIAN':>10}{'MAX':>10}")
    for scenario, keys in itertools.groupby(results, key=lambda key: key[0]):
        print(scenario)
        for key in keys:
            for binary, values in results[key].items():
                cells = "".join(f"{value:10,.{2 if value < 10 else 1 if value < 1000 else 0}f}"
                                for value in (min(values), statistics.median(values), max(values)))
                print(f"  {key[1]:38}{cells}" + (f"  {binary}" if len(results[key]) > 1 else ""))


def print_json(environment: dict[str, str], results: Results) -> None:
    rows = [{"scenario": scenario, "figure": figure, "binary": str(binary), "values": values}
            for (scenario, figure), values_by_binary in results.items()
            for binary, values in values_by_binary.items()]
    print(json.dumps({"environment": environment, "results": rows}, indent=2))


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the pair, as SIGINT does.
    environment = describe_environment(arguments)
    try:
        with contextlib.ExitStack() as cleanup:
            clusters = [cleanup.enter_context(start_pair(
                binary.resolve(), arguments.directory, arguments.journal_directory,
                arguments.up_options)) for binary in arguments.binary]
            results = run_trials(clusters, arguments)
            (print_json if arguments.json else print_table)(environment, results)
            sys.stdout.flush()  # Deleting the disk files can take a while.
    except KeyboardInterrupt:
        sys.exit("run.py: interrupted")
    except (AssertionError, OSError, subprocess.SubprocessError) as error:
        sys.exit(f"run.py: {error}")


if __name__ == "__main__":
    main()
