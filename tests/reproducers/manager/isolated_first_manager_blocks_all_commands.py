# Extended: it starts three etcd members and nine network namespaces with the default timeouts.
"""One of three managers is cut off from the nodes, and every command of a workstation fails.

Trigger: the first manager loses its route to all other nodes, but the workstation reaches it.
Effect: every command that needs a manager fails, although both others are healthy.
--control also cuts the workstation off from that manager.
"""

import subprocess

from harness.client_processes import start_process
from harness.cluster import Cluster, get_output
from harness.network import Network
from harness.reproducer import IS_CONTROL, run_scenario
from harness.waiting import wait_until

PAIR_MACHINES = ["a", "b", "shelf0", "shelf1", "shelf2"]
MANAGER_MACHINES = ["manager0", "manager1", "manager2"]
COMMANDS = ["status", "volume list", "volume create data --size 1M", "takeover pair0-a"]


def start_nodes(stack, directory, network):
    """Return the workstation's view of a generated cluster with TLS and three managers."""
    view = Cluster(directory, host_file=directory / "site" / "cluster.toml",
                   command_prefix=network.machines["workstation"].command_prefix)
    (directory / "data").mkdir()
    view.run("config", "generate", directory / "site", "--data-directory", directory / "data",
             "--pair", ",".join(map(network.get_address, PAIR_MACHINES)),
             *(f"--manager={network.get_address(name)}" for name in MANAGER_MACHINES),
             "--pool-size", "64M", "--journal-size", "16M", "--set", "shelf.preallocate=false")
    machines = {network.get_address(name): machine for name, machine in network.machines.items()}
    for line in view.run("config", "nodes").stdout.splitlines()[1:]:
        address, role, node, _ = line.split()
        options = ["--no-restart"] if role == "watchdog" else []
        node_view = view.with_prefix(machines[address].command_prefix)
        start_process(stack, node_view.make_command(role, node, *options),
                      stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_until(lambda: view.run("pool", "create", "pair0", expected_status=None).returncode == 0,
               "the pools are created")
    view.wait_for_pools(takeover_possible=True)
    return view


def run_case(stack, directory):
    network = Network([*PAIR_MACHINES, *MANAGER_MACHINES, "workstation"])
    stack.callback(network.close)
    view = start_nodes(stack, directory, network)
    token = view.run("token", "create", "alice", "--role", "operator").stdout.strip()
    operator = view.with_prefix([*view.command_prefix, "env", f"PAIRSTORE_TOKEN={token}"])
    operator.run("volume", "list")
    network.partition(MANAGER_MACHINES[:1],
                      [*PAIR_MACHINES, *MANAGER_MACHINES[1:], *["workstation"] * IS_CONTROL])
    failed_commands = []
    for command in COMMANDS:
        result = operator.run(*command.split(), expected_status=None)
        if result.returncode != 0:
            print(f"{command}: {get_output(result)}")
            failed_commands.append(command)
    result = view.run("volume", "create", "other", "--size", "1M", expected_status=None)
    print(f"volume create with the cluster secret: {result.returncode} {result.stderr}")
    return bool(failed_commands), f"failed commands: {failed_commands}"


run_scenario(run_case)
