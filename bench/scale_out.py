#!/usr/bin/python3
"""Measure a cluster on several machines. docs/cluster.md describes the steps."""

import argparse
import collections
import contextlib
import json
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from operator import itemgetter
from pathlib import Path
from typing import Iterator

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from harness.bench_process import BenchProcess  # noqa: E402
from harness.cluster import Cluster, JsonObject  # noqa: E402

PLAN_FILE_NAME = "machines.json"
TIMELINE_INTERVAL_SECONDS = 0.25

# A pair's machines in the order of `config generate --pair`, each with its nodes' name suffixes.
NODE_SUFFIXES = (("a", "a-watchdog"), ("b", "b-watchdog"), ("shelf0",), ("shelf1",), ("shelf2",))
MACHINES_PER_PAIR = {"colocated": 1, "separate": len(NODE_SUFFIXES)}

# By fault: the `dev` commands that start and end it, and the name suffixes of their nodes.
FAULTS = {
    "kill": ("kill", "start", ["a"]),
    "hang": ("pause", "resume", ["a"]),
    "silent-node": ("pause", "resume", ["a-watchdog", "a"]),
    "takeover": (None, None, ["a"]),
    "kill-shelf": ("kill", "start", ["shelf0"]),
    "freeze-shelf": ("pause", "resume", ["shelf0"]),
}


def read_plan(cluster: Cluster) -> JsonObject:
    return dict(json.loads((cluster.directory / PLAN_FILE_NAME).read_text()))


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def generate_files(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Create DIRECTORY for all machines. Other options go to `pairstore config generate`."""
    addresses = arguments.machines
    machines_per_pair = MACHINES_PER_PAIR[arguments.layout]
    first_load_machine = 1 + arguments.pairs * machines_per_pair
    if len(addresses) <= first_load_machine:
        raise SystemExit(f"this layout needs at least {first_load_machine + 1} --machines")
    nodes = [["manager", "etcd"]] + [[] for _ in addresses[1:]]
    options = ["--manager", addresses[0], "--data-directory", arguments.data_directory]
    for index in range(arguments.pairs):
        machines = [1 + index * machines_per_pair + offset % machines_per_pair
                    for offset in range(len(NODE_SUFFIXES))]
        options += ["--pair", ",".join(addresses[machine] for machine in machines)]
        for machine, suffixes in zip(machines, NODE_SUFFIXES):
            nodes[machine] += [f"pair{index}-{suffix}" for suffix in suffixes]
    cluster.run("config", "generate", cluster.directory, "--allow-shared-machines", *options,
                *arguments.other_options)
    (cluster.directory / PLAN_FILE_NAME).write_text(json.dumps({
        "layout": arguments.layout, "pair_count": arguments.pairs, "nodes": nodes,
        "addresses": addresses, "load_machines": list(range(first_load_machine, len(addresses)))}))


def list_flows(plan: JsonObject) -> Iterator[tuple[str, int, int]]:
    """Yield the role, sender and receiver of TCP flows that resemble the traffic of writes."""
    machines = {node: machine for machine, nodes in enumerate(plan["nodes"]) for node in nodes}
    controllers = [f"pair{index}-{side}" for index in range(plan["pair_count"]) for side in "ab"]
    senders = sorted(plan["load_machines"] * 4)
    for index, sender in enumerate(senders):
        yield "hosts", sender, machines[controllers[index * len(controllers) // len(senders)]]
    for index, controller in enumerate(controllers):
        # The partner gets every byte, and each shelf half as many.
        shelves = [f"pair{index // 2}-shelf{shelf_index}" for shelf_index in range(3)]
        for receiver in [controllers[index ^ 1]] * 2 + shelves:
            if machines[receiver] != machines[controller]:
                yield "controllers", machines[controller], machines[receiver]


def measure_network(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Saturate all links of the layout with iperf3, and print this machine's sending rates."""
    plan = read_plan(cluster)
    flows = dict(enumerate(list_flows(plan), arguments.base_port))

    def send_flow(port: int) -> str:
        role, _, receiver = flows[port]
        output = subprocess.check_output(
            ["iperf3", "--client", plan["addresses"][receiver], f"--port={port}", "--json",
             "--congestion=reno", f"--time={arguments.seconds}"])
        result = json.loads(output)
        if "error" in result:
            raise SystemExit(f"iperf3 to machine {receiver} failed: {result['error']}; run this "
                             "step on every machine before --start-time")
        rate = result["end"]["sum_received"]["bits_per_second"] / 8e6
        return json.dumps({"sender": role, "receiver": receiver, "megabytes_per_second": rate})

    for port, (_, _, receiver) in flows.items():
        if receiver == arguments.machine:
            subprocess.check_call(["iperf3", "--server", "--one-off", "--daemon", f"--port={port}"])
    sleep_until(arguments.start_time)
    ports = [port for port, (_, sender, _) in flows.items() if sender == arguments.machine]
    with ThreadPoolExecutor(len(flows)) as executor:
        for line in executor.map(send_flow, ports):
            print(line)


def start_nodes(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Start this machine's nodes, if any. `pairstore dev down DIRECTORY` stops them."""
    if nodes := read_plan(cluster)["nodes"][arguments.machine]:
        cluster.run_dev("start", *nodes)


def create_volumes(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """On one machine: create the pools, and one volume for each host."""
    cluster.run("pool", "create", *(pool["name"] for pool in cluster.get_pools()))
    pools = cluster.wait_for_pools(state="online", takeover_possible=True)

    def create_volume(index: int) -> None:
        pool = pools[index % len(pools)]
        cluster.create_volume(f"host{index}", arguments.size, pool["name"])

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
    (cluster.directory / "log").mkdir(exist_ok=True)
    sleep_until(arguments.start_time)
    with BenchProcess(cluster, *names, hosts=len(names), rate=rate, skewed=True, overwrite=True,
                      read_fraction=arguments.read_fraction, duration="24h",
                      threads=arguments.threads, interval=f"{TIMELINE_INTERVAL_SECONDS}s") as load:
        start_time = time.time()
        time.sleep(arguments.seconds)
        print(json.dumps(load.stop() | {"start_time": start_time}))


@contextlib.contextmanager
def report_event(name: str) -> Iterator[None]:
    start_time = time.time()
    yield
    print(json.dumps({"event": name, "start_time": start_time, "end_time": time.time()}))


def inject_fault(cluster: Cluster, pair: str, fault: str, outage_seconds: float) -> None:
    start_command, end_command, suffixes = FAULTS[fault]
    nodes = [f"{pair}-{suffix}" for suffix in suffixes]
    with report_event(fault):
        if start_command:
            cluster.run_dev(start_command, *nodes)
        else:
            cluster.run("takeover", *nodes)
        time.sleep(outage_seconds)
    with report_event(f"recovery from {fault}"):
        if end_command:
            cluster.run_dev(end_command, *nodes)
        if "a" in suffixes:
            cluster.run("giveback", f"{pair}-a")
        for home_owner in (f"{pair}-a", f"{pair}-b"):
            cluster.wait_for_pools(home_owner, takeover_possible=True)


def inject_faults(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Inject and repair those faults that concern this machine's nodes, and print their times."""
    nodes = read_plan(cluster)["nodes"][arguments.machine]
    for index, fault in enumerate(arguments.faults):
        for pair in (f"pair{pair_index}" for pair_index in range(arguments.pairs)):
            _, _, suffixes = FAULTS[fault]
            if f"{pair}-{suffixes[0]}" in nodes:
                sleep_until(arguments.start_time + index * arguments.period_seconds)
                inject_fault(cluster, pair, fault, arguments.outage_seconds)


def find_event_pauses(events: list[JsonObject], reports: list[JsonObject]) -> JsonObject:
    """Return, by event name, the longest pause of any host during each such event."""
    intervals = [(report["start_time"] + interval["start_seconds"], interval["longest_pause_ms"])
                 for report in reports for interval in report["timeline"]]
    pauses = collections.defaultdict(list)
    for event in events:
        pauses[event["event"]].append(max(
            (pause for start_time, pause in intervals
             if event["start_time"] - TIMELINE_INTERVAL_SECONDS < start_time < event["end_time"]),
            default=None))
    return pauses


def compute_write_rate(reports: list[JsonObject]) -> float:
    """Return the total writes per second of the period in which all load machines ran."""
    start_time = max(report["start_time"] for report in reports)
    end_time = min(report["start_time"] + report["duration_seconds"] for report in reports)
    if end_time - start_time < 1:
        raise SystemExit("the loads did not overlap; give them the same --start-time")
    mean_counts = (
        statistics.fmean(
            interval["write_count"] for interval in report["timeline"][:-1]
            if start_time <= report["start_time"] + interval["start_seconds"] < end_time)
        for report in reports)
    return sum(mean_counts) / TIMELINE_INTERVAL_SECONDS


def merge_reports(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Combine the outputs of the network, load and faults steps of all machines."""
    plan = read_plan(cluster)
    records = [json.loads(line) for path in arguments.reports
               for line in path.read_text().splitlines()]
    events = [record for record in records if "event" in record]
    reports = [record for record in records if "write" in record]
    network_rates: dict[str, float] = collections.defaultdict(float)
    for flow in (record for record in records if "sender" in record):
        network_rates[flow["sender"]] += flow["megabytes_per_second"]
    if len(reports) != len(plan["load_machines"]):
        raise SystemExit(f"expected {len(plan['load_machines'])} reports, got {len(reports)}")
    rate = compute_write_rate(reports)
    start_times = [report["start_time"] for report in reports]
    summed_keys = ("offered_per_second", "host_count", "error_count", "mismatch_count")
    print(json.dumps({
        "layout": plan["layout"],
        "pair_count": plan["pair_count"],
        "writes_per_second": rate,
        "writes_per_second_per_pair": rate / plan["pair_count"],
        "network_megabytes_per_second_by_sender": network_rates,
        **{key: sum(report[key] for report in reports) for key in summed_keys},
        "start_spread_seconds": max(start_times) - min(start_times),
        "median_machine_p99_us": statistics.median(report["write"]["p99_us"] for report in reports),
        "worst_machine_p99_us": max(report["write"]["p99_us"] for report in reports),
        "longest_pause_ms": max(report["longest_pause_ms"] for report in reports),
        "longest_pause_ms_by_event": find_event_pauses(events, reports),
        "longest_pause_ms_by_host": {volume["name"]: volume["longest_pause_ms"]
                                     for report in reports for volume in report["volumes"]},
    }, indent=2))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(required=True, dest="step")
    steps = {"generate": generate_files, "network": measure_network, "start": start_nodes,
             "prepare": create_volumes, "load": run_load, "faults": inject_faults,
             "merge": merge_reports}
    for name, function in steps.items():
        step = subparsers.add_parser(name, help=function.__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        step.add_argument("directory", type=Path, help="holds the cluster file")
        step.add_argument("--binary", type=Path, default=Cluster.binary, help="pairstore program")
        step.set_defaults(function=function)
    generate, network, start, prepare, load, faults, merge = subparsers.choices.values()

    generate.add_argument("--layout", choices=MACHINES_PER_PAIR, required=True)
    generate.add_argument("--pairs", type=int, required=True)
    generate.add_argument("--machines", nargs="+", required=True, help="IP addresses; may repeat")
    generate.add_argument("--data-directory", default=".", help="absolute, or within directory")
    network.add_argument("--base-port", type=int, default=8000, help="each flow uses one port")
    network.add_argument("--seconds", type=int, default=10, help="length of the measurement")
    prepare.add_argument("--hosts-per-pool", type=int, default=30, help="each has one volume")
    prepare.add_argument("--size", default="16M", help="of each volume")
    for step in (network, start, load, faults):
        step.add_argument("--machine", type=int, required=True, help="index in --machines")
    for step in (network, load, faults):
        step.add_argument("--start-time", type=float, default=0, help="Unix time to wait for")
    load.add_argument("--rate-per-pair", type=int, default=30000, help="per second; 0 is no limit")
    load.add_argument("--read-fraction", type=float, default=0, help="above 0, fills volumes first")
    load.add_argument("--seconds", type=int, default=60, help="length of the load")
    load.add_argument("--threads", type=int, default=2, help="of the load generator")
    faults.add_argument("--pairs", type=int, default=10, help="number of pairs with a fault")
    faults.add_argument("--faults", nargs="+", choices=FAULTS, default=["kill", "hang"])
    faults.add_argument("--period-seconds", type=float, default=15, help="from fault to fault")
    faults.add_argument("--outage-seconds", type=float, default=5, help="of each fault")
    merge.add_argument("reports", type=Path, nargs="+", help="outputs of the other steps")
    arguments, other_options = parser.parse_known_args()
    if other_options and arguments.step != "generate":
        parser.error(f"unrecognized arguments: {' '.join(other_options)}")
    arguments.other_options = other_options
    return arguments


if __name__ == "__main__":
    parsed = parse_arguments()
    parsed.function(Cluster(parsed.directory.resolve(), binary=parsed.binary), parsed)
