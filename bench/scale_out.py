#!/usr/bin/python3
"""Measure a cluster on several machines. docs/cluster.md describes the steps."""

import argparse
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from operator import itemgetter
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from harness.cluster import Cluster, JsonObject  # noqa: E402
from scale_out_layout import MACHINE_OFFSETS, PLAN_FILE_NAME, Layout  # noqa: E402


def read_plan(cluster: Cluster) -> JsonObject:
    return dict(json.loads((cluster.directory / PLAN_FILE_NAME).read_text()))


def wait_for_start_time(arguments: argparse.Namespace) -> None:
    time.sleep(max(0, arguments.start_time - time.time()))


def generate_files(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Create DIRECTORY, to be copied to every machine."""
    print("load machines:", *Layout(arguments).write_files()["load_machines"])
    cluster.run("certificates", "create")


def start_nodes(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Start this machine's nodes, if any. `pairstore dev down DIRECTORY` stops them."""
    if nodes := read_plan(cluster)["nodes"][arguments.machine]:
        cluster.run_dev("start", *nodes)


def create_volumes(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """On one machine: wait for the pools, and create one volume for each host."""
    pools = cluster.wait_for_pools(state="online", takeover_possible=True)

    def create_volume(index: int) -> None:
        cluster.create_volume(f"host{index}", arguments.size, pools[index % len(pools)]["name"])

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(create_volume, range(arguments.hosts_per_pool * len(pools))))


def run_load(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Run this machine's share of the hosts, if any, and print a report."""
    plan = read_plan(cluster)
    machines = plan["load_machines"]
    if arguments.machine not in machines:
        return
    volumes = sorted(cluster.run_json("volume", "list")["volumes"], key=itemgetter("pool"))
    names = [volume["name"] for index, volume in enumerate(volumes)
             if machines[index * len(machines) // len(volumes)] == arguments.machine]
    if not names:
        raise SystemExit(f"{len(volumes)} volumes are too few; raise --hosts-per-pool")
    rate = arguments.rate_per_pair * plan["pair_count"] * len(names) / len(volumes)
    wait_for_start_time(arguments)
    start_time = time.time()
    result = cluster.run("bench", *names, "--hosts", len(names), "--rate", rate, "--skewed",
                         "--overwrite", "--duration", f"{arguments.seconds}s", "--interval", "1s",
                         "--threads", arguments.threads, "--json", expected_status=None)
    sys.stderr.write(result.stderr)
    if result.stdout:
        print(json.dumps(json.loads(result.stdout) | {"start_time": start_time}))
    sys.exit(result.returncode)


def inject_faults(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Crash, give back, freeze and give back this machine's controllers of the first pairs."""

    def fail_controller(name: str) -> None:
        for fault, repair in (("kill", "start"), ("pause", "resume")):
            cluster.run_dev(fault, name)
            time.sleep(arguments.outage_seconds)
            cluster.run_dev(repair, name)
            cluster.run("giveback", name)
            for home_owner in (name, name.removesuffix("a") + "b"):
                cluster.wait_for_pools(home_owner, takeover_possible=True)

    names = {f"pair{index}-a" for index in range(arguments.pairs)}
    names &= set(read_plan(cluster)["nodes"][arguments.machine])
    wait_for_start_time(arguments)
    with ThreadPoolExecutor() as executor:
        list(executor.map(fail_controller, names))


def merge_reports(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Combine the reports of all load machines. Empty files are skipped."""
    plan = read_plan(cluster)
    reports = [json.loads(text) for path in arguments.reports if (text := path.read_text())]
    if len(reports) != len(plan["load_machines"]):
        raise SystemExit(f"expected {len(plan['load_machines'])} reports, got {len(reports)}")
    rate = sum(report["write"]["per_second"] for report in reports)
    start_times = [report["start_time"] for report in reports]
    summed_keys = ("offered_per_second", "host_count", "error_count", "mismatch_count")
    print(json.dumps({
        "layout": plan["layout"],
        "pair_count": plan["pair_count"],
        "writes_per_second": rate,
        "writes_per_second_per_pair": rate / plan["pair_count"],
        **{key: sum(report[key] for report in reports) for key in summed_keys},
        # The sum of the rates is valid only if this is small beside the duration.
        "start_spread_seconds": max(start_times) - min(start_times),
        "worst_machine_p99_us": max(report["write"]["p99_us"] for report in reports),
        "longest_pause_ms": max(report["longest_pause_ms"] for report in reports),
        "longest_pause_ms_by_host": {volume["name"]: volume["longest_pause_ms"]
                                     for report in reports for volume in report["volumes"]},
    }, indent=2))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(required=True, dest="step")
    steps = {"generate": generate_files, "start": start_nodes, "prepare": create_volumes,
             "load": run_load, "faults": inject_faults, "merge": merge_reports}
    for name, function in steps.items():
        step = subparsers.add_parser(name, help=function.__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        step.add_argument("directory", type=Path, help="holds the cluster file")
        step.add_argument("--binary", type=Path, default=Cluster.binary, help="pairstore program")
        step.set_defaults(function=function)
    generate, start, prepare, load, faults, merge = subparsers.choices.values()

    generate.add_argument("--layout", choices=MACHINE_OFFSETS, required=True)
    generate.add_argument("--pairs", type=int, required=True)
    generate.add_argument("--machines", nargs="+", required=True, help="IP addresses; may repeat")
    generate.add_argument("--base-port", type=int, default=7600, help="on each address")
    generate.add_argument("--pools-per-controller", type=int, default=1, help="home pools")
    generate.add_argument("--pool-size", default="4G", help="capacity of each pool")
    generate.add_argument("--journal-size", default="512M", help="of each controller")
    for name in ("--journal-directory", "--disk-directory"):
        generate.add_argument(name, type=Path, default=".", help="absolute, or within directory")
    generate.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    prepare.add_argument("--hosts-per-pool", type=int, default=30, help="each has one volume")
    prepare.add_argument("--size", default="16M", help="of each volume")
    for step in (start, load, faults):
        step.add_argument("--machine", type=int, required=True, help="index in --machines")
    for step in (load, faults):
        step.add_argument("--start-time", type=float, default=0, help="Unix time to wait for")
    load.add_argument("--rate-per-pair", type=int, default=30000, help="writes/s; 0 is no limit")
    load.add_argument("--seconds", type=int, default=60, help="length of the load, below 240")
    load.add_argument("--threads", type=int, default=2, help="of the load generator")
    faults.add_argument("--pairs", type=int, default=10, help="number of pairs with a fault")
    faults.add_argument("--outage-seconds", type=float, default=5, help="of each fault")
    merge.add_argument("reports", type=Path, nargs="+", help="outputs of the load step")
    return parser.parse_args()


if __name__ == "__main__":
    parsed = parse_arguments()
    parsed.function(Cluster(parsed.directory.resolve(), binary=parsed.binary), parsed)
