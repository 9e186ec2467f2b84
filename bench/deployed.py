#!/usr/bin/python3
"""Measure the main job as deployed: with sync and TLS, on pools that are 70% full.

Fails if a pool is ever less full, or if a request fails or reads wrong data.
See docs/benchmarks.md.
"""

import argparse
import collections
import contextlib
import dataclasses
import itertools
import re
import shlex
import signal
import statistics
import sys
from pathlib import Path
from typing import Callable

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

import deployed_scenarios as native  # noqa: E402
import target_scenarios as target  # noqa: E402
from aged_pair import (  # noqa: E402
    KEPT_DATA_OPTIONS, AgedPair, AgedTestbed, Deployment, PairOptions, start_aged_pair)
from command_line import (  # noqa: E402
    add_trial_options, check_paths, exit_on_failure, parse_positive_integer, select_scenarios)
from disk_reference import (  # noqa: E402
    measure_half_peak_beside_fio, measure_reads_beside_fio, measure_streams_beside_fio)
from harness.bench_process import format_flags  # noqa: E402
from harness.cluster import BUILD_DIRECTORY  # noqa: E402
from host_scenarios import measure_nbd_hosts, measure_nvme_hosts, measure_postgres  # noqa: E402
from hot_volume_scenarios import make_native_scenario, measure_nvme_saturation  # noqa: E402
from reporting import (  # noqa: E402
    Results, describe_environment, describe_storage, format_value, print_json, print_table)
from roofline import (  # noqa: E402
    RATE_FIGURE, ROOFLINE_ROW, compute_rate_scale, measure_roofline_capacity,
    measure_roofline_latency)
from scan_scenarios import measure_scan, measure_scan_through_kill  # noqa: E402
from sent_bytes import measure_sent_bytes  # noqa: E402
from testbed import Figures, make_survivor_scenario, prepare_trial  # noqa: E402
from write_amplification import measure_amplification  # noqa: E402


@dataclasses.dataclass
class Row:
    scenario: Callable[[AgedTestbed], Figures]
    deployment: Deployment = Deployment()
    summary_figure_count: int = 3  # The scenario's first figures.
    reference_row: str = ""  # If it has run, the rate is also given as a share of that row's.


FOUR_POOLS = Deployment(pools_per_controller=4)
DISK = Deployment(is_on_disk=True)
PLAIN = Deployment(has_sync_and_tls=False)
SMALL_MAP_CACHE = Deployment(has_production_map_cache=True)
HOT_VOLUME = Deployment(volumes_per_controller=1, has_sync_and_tls=False)
ONE_VOLUME = Deployment(volumes_per_controller=1)
ONE_VOLUME_ON_DISK = Deployment(volumes_per_controller=1, is_on_disk=True)
measure_survivor_peak = make_survivor_scenario(native.measure_peak)
measure_survivor_capacity = make_survivor_scenario(native.measure_capacity)

ROWS = {
    "target": Row(target.measure_target_load, summary_figure_count=4),
    "target-survivor": Row(make_survivor_scenario(target.measure_target_load),
                           summary_figure_count=4),
    "target-capacity": Row(make_survivor_scenario(target.measure_capacity),
                           reference_row=ROOFLINE_ROW),
    "target-nvme": Row(make_survivor_scenario(target.measure_nvme_capacity),
                       Deployment(has_nvme_hosts=True), reference_row="target-capacity"),
    "target-kill": Row(target.measure_kills, summary_figure_count=2),
    "volume-reads": Row(target.make_volume_scenario("read"), ONE_VOLUME),
    "volume-writes": Row(target.make_volume_scenario("write"), ONE_VOLUME),
    "volume-sectors": Row(target.make_volume_scenario("write", block_size=512), ONE_VOLUME),
    "streams": Row(target.measure_streams, ONE_VOLUME, 1),
    "volume-nbd": Row(target.measure_gateway, ONE_VOLUME),
    "volume-nbd2": Row(lambda testbed: (__import__("os").environ.update(SNDBUF="1"), target.measure_gateway(testbed), __import__("os").environ.pop("SNDBUF"))[1], ONE_VOLUME),
    "scan": Row(measure_scan),
    "scan-kill": Row(measure_scan_through_kill),
    "sent": Row(measure_sent_bytes),
    "sent-survivor": Row(make_survivor_scenario(measure_sent_bytes)),
    "peak": Row(native.measure_peak),
    "survivor": Row(measure_survivor_peak),
    "through-kill": Row(native.measure_peak_through_kill),
    "peak-4-pools": Row(native.measure_peak, FOUR_POOLS),
    "survivor-4-pools": Row(measure_survivor_peak, FOUR_POOLS),
    "capacity": Row(measure_survivor_capacity, summary_figure_count=2),
    "kill": Row(native.measure_kills, summary_figure_count=2),
    "kill-imaging": Row(native.measure_kills_beside_imaging, summary_figure_count=2),
    "disk": Row(measure_half_peak_beside_fio, DISK, 4),
    "disk-survivor": Row(make_survivor_scenario(measure_half_peak_beside_fio), DISK, 4),
    "disk-streams": Row(measure_streams_beside_fio, ONE_VOLUME_ON_DISK, 4),
    "disk-reads": Row(measure_reads_beside_fio, ONE_VOLUME_ON_DISK, 4),
    "bytes": Row(measure_amplification, summary_figure_count=9),
    "bytes-survivor": Row(make_survivor_scenario(measure_amplification), summary_figure_count=9),
    "bytes-disk": Row(measure_amplification, DISK, 9),
    "bytes-disk-survivor": Row(make_survivor_scenario(measure_amplification), DISK, 9),
    "plain-peak": Row(native.measure_peak, PLAIN),
    "plain-survivor": Row(measure_survivor_peak, PLAIN),
    "nbd": Row(measure_nbd_hosts),
    "nvme": Row(measure_nvme_hosts, Deployment(has_nvme_hosts=True)),
    "postgres": Row(measure_postgres),
    "nbd-disk": Row(measure_nbd_hosts, DISK),
    "nvme-disk": Row(measure_nvme_hosts, Deployment(is_on_disk=True, has_nvme_hosts=True)),
    "postgres-disk": Row(measure_postgres, DISK),
    "depth-1": Row(native.measure_depth_one, summary_figure_count=2),
    "idle": Row(native.measure_idle_after_heartbeats, summary_figure_count=2),
    "capacity-4-cpus": Row(native.measure_capacity, Deployment(cpu_count=4), 2),
    "map-cache-peak": Row(native.measure_peak, SMALL_MAP_CACHE),
    "map-cache-capacity": Row(measure_survivor_capacity, SMALL_MAP_CACHE, 2),
    "hot-writes": Row(make_native_scenario("write"), HOT_VOLUME, 2),
    "hot-reads": Row(make_native_scenario("read"), HOT_VOLUME, 2),
    "hot-pair": Row(make_native_scenario("write", volume_count=2), HOT_VOLUME, 2),
    "hot-512-writes": Row(make_native_scenario("write", block_size=512), HOT_VOLUME, 2),
    "hot-256k-writes": Row(
        make_native_scenario("write", block_size=256 << 10, queue_depth=4), HOT_VOLUME, 2),
    "hot-256k-reads": Row(
        make_native_scenario("read", block_size=256 << 10, queue_depth=4), HOT_VOLUME, 2),
    "hot-nvme": Row(
        measure_nvme_saturation, dataclasses.replace(HOT_VOLUME, has_nvme_hosts=True), 4),
}
# A row without faults measures a healthy pair only if these are 0.
EVENT_LOG_TEXTS = {"changes of owner": "took the pool at", "lost mirrors": "lost the mirror on"}
GROUPS = {
    "all": [ROOFLINE_ROW, *ROWS],
    "main": [ROOFLINE_ROW, "target", "target-survivor", "target-capacity"],
    "volume": ["volume-reads", "volume-writes"],
    "table": [ROOFLINE_ROW, "target", "target-survivor", "target-capacity", "volume-reads",
              "volume-writes", "peak", "survivor", "target-kill", "scan", "scan-kill", "streams",
              "target-nvme", "volume-nbd", "depth-1", "idle", "capacity-4-cpus"],
    "hot": [name for name in ROWS if name.startswith("hot-")]}


def parse_capacity(text: str) -> int:
    if not (match := re.fullmatch(r"([1-9]\d*)([MG])", text)):
        raise argparse.ArgumentTypeError(f"'{text}' is not a size such as 512M or 6G")
    return int(match[1]) << (20 if match[2] == "M" else 30)


def parse_setting(text: str) -> tuple[str, str]:
    key, separator, value = text.partition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"'{text}' is not KEY=VALUE")
    return key, value


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("rows", nargs="*", metavar="ROW", default=["all"],
        help=f"default: all. One of: {', '.join([*GROUPS, ROOFLINE_ROW, *ROWS])}")
    add_trial_options(parser, default_duration_seconds=60)
    add("--kills", type=parse_positive_integer, default=34,
        help="in each trial of the kill rows; default: 34")
    add("--target-rate", type=parse_positive_integer,
        help="requests per second of the target load; default: "
        f"{target.TARGET_REQUESTS_PER_SECOND}, scaled by the result of the row {ROOFLINE_ROW}")
    add("--peak-rate", type=parse_positive_integer,
        help=f"requests per second of the peak; default: {native.PEAK_REQUESTS_PER_SECOND}, scaled "
        "in the same way")
    add("--set", type=parse_setting, action="append", default=[], metavar="KEY=VALUE",
        help="change a setting of every pair; repeatable")
    add("--load-generator", type=Path, default=BUILD_DIRECTORY / "pairstore", metavar="BINARY",
        help="runs `bench` against every --binary; default: build/pairstore")
    add("--capacity", type=parse_capacity, default="6G", metavar="SIZE",
        help="of each controller's pools together; default: 6G")
    add("--journal-size", default="512M", metavar="SIZE", help="default: 512M")
    add("--memory-directory", type=Path, default=Path("/dev/shm"),
        help="a tmpfs for journals and shelves; default: /dev/shm")
    add("--disk-directory", type=Path, default=Path("/var/tmp"),
        help="for the shelves of the disk rows; default: /var/tmp")
    add("--prepare-only", action="store_true",
        help="age the first row's pair, print load commands, and keep it until SIGINT or SIGTERM")
    arguments = parser.parse_args()
    arguments.rows = select_scenarios(parser, arguments.rows, GROUPS)
    arguments.binary = arguments.binary or [BUILD_DIRECTORY / "pairstore"]
    check_paths(parser, [*arguments.binary, arguments.load_generator],
                [arguments.memory_directory, arguments.disk_directory])
    return arguments


def start_pairs(deployment: Deployment, arguments: argparse.Namespace,
                cleanup: contextlib.ExitStack) -> list[AgedPair]:
    options = PairOptions(
        arguments.load_generator.resolve(), arguments.capacity, arguments.journal_size,
        arguments.memory_directory, arguments.disk_directory, dict(arguments.set))
    print(f"aging a pair for each binary: {deployment}", file=sys.stderr)
    return [cleanup.enter_context(start_aged_pair(binary.resolve(), deployment, options))
            for binary in arguments.binary]


def set_default_rates(arguments: argparse.Namespace, scale: float = 1) -> None:
    arguments.target_rate = (arguments.target_rate
                             or round(scale * target.TARGET_REQUESTS_PER_SECOND))
    arguments.peak_rate = arguments.peak_rate or round(scale * native.PEAK_REQUESTS_PER_SECOND)


def hold_pairs(arguments: argparse.Namespace) -> None:
    set_default_rates(arguments)
    with contextlib.ExitStack() as cleanup, contextlib.suppress(KeyboardInterrupt):
        deployment = next((ROWS[name].deployment for name in arguments.rows if name in ROWS),
                          Deployment())
        for pair in start_pairs(deployment, arguments, cleanup):
            cluster = pair.cluster
            for name, load in (("peak", native.PEAK_LOAD | {"rate": arguments.peak_rate}),
                               ("target-capacity", target.CAPACITY_LOAD),
                               ("target", target.make_target_load(pair, arguments.target_rate))):
                flags = format_flags(
                    {**KEPT_DATA_OPTIONS, **load, "duration": f"{arguments.duration}s"})
                print(f"# {name}", shlex.join(
                    pair.load_cluster.make_command("bench", *pair.volumes, *flags)), sep="\n")
            print("# kill, restart and give back")
            for command in (["dev", "kill", str(cluster.directory), "pair0-a"],
                            ["dev", "up", str(cluster.directory)], ["giveback", "pair0-a"]):
                print(shlex.join(cluster.make_command(*command)))
        print("# ready; SIGINT or SIGTERM deletes the pairs", flush=True)
        signal.pause()


def count_events(pair: AgedPair) -> dict[str, int]:
    logs = "".join(pair.cluster.read_logs().values())
    return {event: logs.count(text) for event, text in EVENT_LOG_TEXTS.items()}


def run_trial(row: Row, pair: AgedPair, arguments: argparse.Namespace) -> Figures:
    with prepare_trial(pair.cluster) as cleanup:
        initial_counts = count_events(pair)
        figures = row.scenario(AgedTestbed(
            pair.cluster, arguments.duration, str(pair.volume_size_bytes), cleanup, pair=pair,
            kill_count=arguments.kills, target_rate=arguments.target_rate,
            peak_rate=arguments.peak_rate))
        pair.check_fill()
        return figures | {event: count - initial_counts[event]
                          for event, count in count_events(pair).items()}


def get_reference_share(row: Row, binary: Path, figures: Figures, results: Results) -> Figures:
    if not (rates_by_binary := results.get((row.reference_row, RATE_FIGURE))):
        return {}
    rates = rates_by_binary.get(binary) or next(iter(rates_by_binary.values()))  # The roofline's.
    return {f"share of {row.reference_row} (%)":
            100 * figures[RATE_FIGURE] / statistics.median(rates)}


def run_roofline_row(arguments: argparse.Namespace, results: Results) -> None:
    """Measure the capacity, scale the rates by its median, and offer the scaled target load."""

    def run_trials(measure: Callable[[], Figures]) -> None:
        for _ in range(arguments.trials):
            for figure, value in measure().items():
                results[ROOFLINE_ROW, figure].setdefault(program, []).append(value)

    program = arguments.load_generator.with_name("deployed_roofline")
    directory = arguments.memory_directory
    run_trials(lambda: measure_roofline_capacity(program, directory))
    capacity = statistics.median(results[ROOFLINE_ROW, RATE_FIGURE][program])
    set_default_rates(arguments, compute_rate_scale(capacity))
    run_trials(lambda: measure_roofline_latency(program, directory, arguments.target_rate))


def run_rows(arguments: argparse.Namespace, results: Results) -> None:
    if ROOFLINE_ROW in arguments.rows:
        run_roofline_row(arguments, results)
    set_default_rates(arguments)
    pair_rows = [name for name in arguments.rows if name in ROWS]
    for deployment in dict.fromkeys(ROWS[name].deployment for name in pair_rows):
        names = [name for name in pair_rows if ROWS[name].deployment == deployment]
        with contextlib.ExitStack() as cleanup:
            pairs = start_pairs(deployment, arguments, cleanup)
            for name, trial in itertools.product(names, range(arguments.trials)):
                print(f"{name}: trial {trial + 1} of {arguments.trials}", file=sys.stderr)
                for binary, pair in zip(arguments.binary, pairs):
                    figures = run_trial(ROWS[name], pair, arguments)
                    figures = get_reference_share(ROWS[name], binary, figures, results) | figures
                    for figure, value in figures.items():
                        results[name, figure].setdefault(binary, []).append(value)


def print_summary(results: Results) -> None:
    print("\nSummary: each trial's value; median cores of pair0-a + pair0-b + shelves + generator")
    for name, keys in itertools.groupby(results, key=lambda key: key[0]):
        figures = [figure for _, figure in keys]
        binaries = list(results[name, figures[0]])
        for binary in binaries:
            values = {figure: results[name, figure].get(binary, []) for figure in figures}
            medians = {figure: statistics.median(values[figure] or [0]) for figure in figures}
            cells = [f"{figure} {' '.join(map(format_value, values[figure]))}" for figure
                     in figures[:ROWS[name].summary_figure_count if name in ROWS else None]]
            cores = [sum(medians[figure] for figure in figures
                         if figure.startswith(f"CPU of {process}"))
                     for process in ("pair0-a (", "pair0-b (", "pair0-shelf", "generator")]
            if any(cores):
                cells.append("cores " + "+".join(f"{count:.1f}" for count in cores))
            print(name + (f" {binary}" if len(binaries) > 1 else "") + ":", " | ".join(cells))
            threads = [figure.removeprefix(native.THREAD_FIGURE_PREFIX).removesuffix(" (us)")
                       for figure in figures
                       if figure.startswith(native.THREAD_FIGURE_PREFIX) and values[figure]]
            if threads:
                print("  us/request (busiest %):", ", ".join(
                    f"{thread} {medians[f'{native.THREAD_FIGURE_PREFIX}{thread} (us)']:.1f} "
                    f"({medians[f'busiest {thread} (%)']:.0f})" for thread in threads))


def main() -> None:
    arguments = parse_arguments()
    memory = describe_storage(arguments.memory_directory)
    environment = describe_environment(
        memory, f"{memory}; in the disk rows, {describe_storage(arguments.disk_directory)}",
        arguments.trials, arguments.duration)
    environment["settings"] = " ".join(["deployed", *map("=".join, arguments.set)])
    results: Results = collections.defaultdict(dict)
    with exit_on_failure():
        if arguments.prepare_only:
            return hold_pairs(arguments)
        try:
            run_rows(arguments, results)
        finally:  # A failure keeps the figures of the finished trials.
            (print_json if arguments.json else print_table)(environment, results)
            if not arguments.json:
                print_summary(results)


if __name__ == "__main__":
    main()
