#!/usr/bin/python3
"""Measure a cluster with every node on its own machine. docs/cluster.md describes the steps."""

import argparse
import dataclasses
import json
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from command_line import exit_on_failure, parse_positive_integer  # noqa: E402
from control_plane import CONCURRENT_REQUEST_COUNT, SAMPLE_COUNT, measure_seconds  # noqa: E402
from harness.cluster import Cluster  # noqa: E402
from scale_out_load import SCENARIOS, restore_cluster, run_scenario  # noqa: E402
from scale_out_machine import PLAN_FILE_NAME, Machine, list_machine_names  # noqa: E402
from scale_out_report import print_report  # noqa: E402

POOL_FILL_RATIO = 0.7
IDLE_VOLUME_SIZE = "300G"


def generate_files(arguments: argparse.Namespace) -> None:
    """Create the directory for all machines. Other options go to `pairstore config generate`."""
    names = list_machine_names(arguments.pairs, arguments.shelves)
    if len(arguments.machines) != len(names):
        raise SystemExit(f"--machines has {len(arguments.machines)} addresses, but --pairs "
                         f"{arguments.pairs} and --shelves {arguments.shelves} need {len(names)}")
    addresses = dict(zip(names, arguments.machines))
    options = ["--manager", addresses["manager"], "--pool-size", f"{arguments.pool_mib}M",
               "--data-directory", "."]
    for index in range(arguments.pairs):
        options += ["--pair", ",".join(
            address for name, address in addresses.items()
            if name.startswith(f"pair{index}-") and not name.endswith("-load"))]
    cluster = Cluster(arguments.directory.resolve(), binary=arguments.binary)
    cluster.run("config", "generate", cluster.directory, *options, *arguments.other_options)
    (cluster.directory / PLAN_FILE_NAME).write_text(json.dumps({
        "addresses": addresses, "interface": arguments.interface,
        "barrier_port": arguments.barrier_port, "hosts_per_pool": arguments.hosts_per_pool,
        "volume_mib": int(POOL_FILL_RATIO * arguments.pool_mib / arguments.hosts_per_pool)}))


def list_flows(machine: Machine) -> list[tuple[str, str, int]]:
    """Return the sender, the receiver and a port index of flows like those of writes."""
    controllers = machine.list_machines("controller")
    flows = []
    for index, controller in enumerate(controllers):
        flows += [(f"{controller}-load", controller, 0), (controller, controllers[index ^ 1], 1)]
        flows += [(controller, shelf, index % 2) for shelf in machine.list_machines("shelf")
                  if shelf.startswith(controller[:-1])]
    return flows


def measure_network(machine: Machine, arguments: argparse.Namespace) -> None:
    """Saturate all links at once with iperf3."""
    def send_flow(receiver: str, port: int) -> float:
        result = json.loads(subprocess.check_output([
            "iperf3", "--client", machine.addresses[receiver], f"--port={port}", "--json",
            f"--time={arguments.seconds}"]))
        if "error" in result:
            raise SystemExit(f"iperf3 from {machine.name} to {receiver} failed: {result['error']}")
        return float(result["end"]["sum_received"]["bits_per_second"] / 8)

    ports = {}
    for sender, receiver, port_index in list_flows(machine):
        port = machine.plan["barrier_port"] + 1 + port_index
        if receiver == machine.name:
            subprocess.check_call(["iperf3", "--server", "--one-off", "--daemon", f"--port={port}"])
        if sender == machine.name:
            ports[receiver] = port
    machine.wait_for_all_machines()  # Lets the daemons start to listen.
    start_time = machine.wait_for_all_machines()
    with ThreadPoolExecutor(len(ports) + 1) as executor:
        rates = dict(zip(ports, executor.map(send_flow, ports, ports.values())))
    machine.write_result("network", start_time, {"bytes_per_second": rates})


def start_nodes(machine: Machine, arguments: argparse.Namespace) -> None:
    """Start this machine's nodes. `pairstore dev down DIRECTORY` stops them."""
    (machine.cluster.directory / "log").mkdir(exist_ok=True)
    if nodes := machine.list_nodes():
        machine.cluster.run_dev("start", *nodes)


def create_objects(machine: Machine, volumes_per_pool: int,
                   registered_hosts_per_pool: int) -> dict[str, float]:
    """Create the pools, volumes and hosts, and return the seconds that each command took."""
    cluster, controllers = machine.cluster, machine.list_machines("controller")
    hosts_per_pool = machine.plan["hosts_per_pool"]

    def create_pools() -> None:
        cluster.run("pool", "create", *dict.fromkeys(name[:-2] for name in controllers))
        restore_cluster(machine)

    def create_volume(index: int) -> None:
        number, controller = index // len(controllers), controllers[index % len(controllers)]
        size = f"{machine.plan['volume_mib']}M" if number < hosts_per_pool else IDLE_VOLUME_SIZE
        cluster.create_volume(f"{controller}-v{number}", size, controller)

    def create_host(index: int) -> None:
        cluster.run("host", "create", f"host{index}",
                    "--output", cluster.directory / "log" / f"host{index}.toml")

    def measure_creation(create: Callable[[int], None], count: int) -> float:
        with ThreadPoolExecutor(CONCURRENT_REQUEST_COUNT) as executor:
            return measure_seconds(lambda: list(executor.map(create, range(count))))

    volume_count = max(volumes_per_pool, hosts_per_pool) * len(controllers)
    host_count = registered_hosts_per_pool * len(controllers)
    return {
        f"create {len(controllers)} pools": measure_seconds(create_pools),
        f"create {volume_count} volumes": measure_creation(create_volume, volume_count),
        f"register {host_count} hosts": measure_creation(create_host, host_count),
        "register a further host": statistics.median(
            measure_seconds(lambda: create_host(host_count + index))
            for index in range(SAMPLE_COUNT)),
        **{command: measure_seconds(lambda: cluster.run(*command.split()))
           for command in ("status", "volume list")}}


def prepare_cluster(machine: Machine, arguments: argparse.Namespace) -> None:
    """Create the pools, volumes and hosts, and fill the volumes that get load."""
    start_time = machine.wait_for_all_machines()
    if machine.role == "manager":
        machine.write_result("prepare", start_time, {"seconds": create_objects(
            machine, arguments.volumes_per_pool, arguments.registered_hosts_per_pool)})
    machine.wait_for_all_machines()
    if machine.role == "load":  # A load with reads fills its volumes first.
        machine.write_result("prepare", start_time, {"fill_seconds": measure_seconds(
            lambda: machine.cluster.run(
                "bench", *machine.list_volumes(machine.name.removesuffix("-load")), "--overwrite",
                "--read-fraction=1", "--duration=100ms"))})


def run_scenarios(machine: Machine, arguments: argparse.Namespace) -> None:
    """Run the hosts, inject the faults, and sample the machine's counters."""
    for name in arguments.scenarios:
        scenario = SCENARIOS[name]
        if arguments.seconds:
            factor = arguments.seconds / scenario.duration
            scenario = dataclasses.replace(
                scenario, duration=arguments.seconds,
                fault_start=int(factor * scenario.fault_start),
                fault_end=int(factor * scenario.fault_end))
        run_scenario(machine, name, scenario)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(required=True, dest="step")
    steps = {"generate": generate_files, "network": measure_network, "start": start_nodes,
             "prepare": prepare_cluster, "load": run_scenarios}
    for name, function in steps.items():
        step = subparsers.add_parser(name, help=function.__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        step.add_argument("directory", type=Path, help="holds the cluster file")
        step.add_argument("--binary", type=Path, default=Cluster.binary, help="pairstore program")
        step.set_defaults(function=function)
        if name != "generate":
            step.add_argument("--machine", type=int, required=True, help="index in --machines")
            step.add_argument("--output", type=Path, default=Path("results"), help="a directory")
    generate, network, _, prepare, load = subparsers.choices.values()

    count = parse_positive_integer
    generate.add_argument("--pairs", type=count, required=True)
    generate.add_argument("--shelves", type=count, default=3, help="of each pair")
    generate.add_argument("--machines", nargs="+", required=True, help="addresses")
    generate.add_argument("--interface", default="eth0", help="has these addresses")
    generate.add_argument("--pool-mib", type=count, default=1024, help="capacity of each pool")
    generate.add_argument("--hosts-per-pool", type=count, default=30, help="each has one volume")
    generate.add_argument("--barrier-port", type=count, default=7000,
                          help="iperf3 uses the next two")
    network.add_argument("--seconds", type=count, default=8, help="length of the measurement")
    prepare.add_argument("--volumes-per-pool", type=count, default=113, help="idle ones included")
    prepare.add_argument("--registered-hosts-per-pool", type=int, default=30,
                         help="host records; the load does not use them")
    load.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    load.add_argument("--seconds", type=count, help="scales each scenario to this length")
    report = subparsers.add_parser("report", help="Print the table.")
    report.add_argument("directory", type=Path, help="holds every machine's --output directory")
    report.add_argument("--timelines", action="store_true", help="add each pair's write rates")
    arguments, other_options = parser.parse_known_args()
    if other_options and arguments.step != "generate":
        parser.error(f"unrecognized arguments: {' '.join(other_options)}")
    arguments.other_options = other_options
    return arguments


def main() -> None:
    arguments = parse_arguments()
    with exit_on_failure():
        if arguments.step == "report":
            print_report(arguments.directory, arguments.timelines)
        elif arguments.step == "generate":
            generate_files(arguments)
        else:
            cluster = Cluster(arguments.directory.resolve(), binary=arguments.binary)
            arguments.function(Machine(cluster, arguments.machine, arguments.output), arguments)


if __name__ == "__main__":
    main()
