#!/usr/bin/python3
"""Measure what compression saves and costs, on three deployed pairs that take turns.

See docs/benchmarks.md.
"""

import argparse
import collections
import contextlib
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

import target_scenarios as target  # noqa: E402
from aged_pair import (  # noqa: E402
    AgedPair, AgedTestbed, Deployment, PairOptions, start_aged_pair)
from command_line import check_paths, exit_on_failure, parse_positive_integer  # noqa: E402
from harness.cluster import BUILD_DIRECTORY  # noqa: E402
from reporting import format_value  # noqa: E402
from testbed import Figures, prepare_trial  # noqa: E402

CASES = {"off": Deployment(compression="off"),
         "incompressible": Deployment(compression="auto"),
         "compressible": Deployment(compression="auto", redundancy=40)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", type=Path, default=BUILD_DIRECTORY / "pairstore")
    add("--directory", type=Path, default=Path("/dev/shm"), help="a tmpfs; default: /dev/shm")
    add("--capacity-gib", type=parse_positive_integer, default=2, help="of each pool; default: 2")
    add("--trials", type=parse_positive_integer, default=3, help="default: 3")
    add("--duration", type=parse_positive_integer, default=10, metavar="SECONDS",
        help="of each load; default: 10")
    add("--rate", type=parse_positive_integer, default=100_000,
        help="requests per second of the load whose latency is measured; default: 100000")
    arguments = parser.parse_args()
    check_paths(parser, [arguments.binary], [arguments.directory])
    return arguments


def run_trial(pair: AgedPair, arguments: argparse.Namespace) -> Figures:
    with prepare_trial(pair.cluster) as cleanup:
        testbed = AgedTestbed(
            pair.cluster, arguments.duration, str(pair.volume_size_bytes), cleanup, pair=pair,
            kill_count=0, target_rate=arguments.rate, peak_rate=0)
        latency = target.measure_target_load(testbed)
        capacity = target.measure_capacity(testbed)
        writes = target.make_volume_scenario("write")(testbed)
    pools = pair.cluster.get_pools()
    return {
        "requests/s": capacity["requests/s"],
        "CPU per request (us)": capacity["server CPU per request (us)"],
        "writes/s of one volume": writes["writes/s"],
        "CPU per write (us)": writes["server CPU per request (us)"],
        "write p99 (ms)": latency["write p99 (ms)"],
        "read p99 (ms)": latency["read p99 (ms)"],
        "logical per stored byte": (sum(pool["logical_bytes"] for pool in pools)
                                    / sum(pool["used_bytes"] for pool in pools))}


def main() -> None:
    arguments = parse_arguments()
    binary = arguments.binary.resolve()
    options = PairOptions(binary, arguments.capacity_gib << 30, "512M", arguments.directory,
                          arguments.directory, {})
    results: dict[str, dict[str, list[float]]] = collections.defaultdict(dict)
    with exit_on_failure(), contextlib.ExitStack() as cleanup:
        pairs = {name: cleanup.enter_context(start_aged_pair(binary, deployment, options))
                 for name, deployment in CASES.items()}
        for _ in range(arguments.trials):
            for name, pair in pairs.items():
                for figure, value in run_trial(pair, arguments).items():
                    results[figure].setdefault(name, []).append(value)
    for figure, values_by_case in results.items():
        print(f"{figure}:", " | ".join(f"{name} {' '.join(map(format_value, values))}"
                                       for name, values in values_by_case.items()))


if __name__ == "__main__":
    main()
