"""One pair with each node in its own network namespace."""

import contextlib
import secrets
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

import pytest

from harness.cluster import CONTROLLERS, PAIR_NODES, SHELVES, WATCHDOGS, Cluster, JsonObject
from harness.network import Network, Subnet
from harness.redundancy import wait_for_redundancy
from harness.reproducer import make_directory
from harness.waiting import wait_until

# Faults are applied to OWNER, and get_pool() returns its home pool.
OWNER, PARTNER = CONTROLLERS
OWNER_WATCHDOG = WATCHDOGS[0]
HOST, OTHER_HOST, OPERATOR = "host", "other-host", "operator"
MACHINES = (*CONTROLLERS, *SHELVES, HOST, OTHER_HOST, OPERATOR)
JOURNAL_SIZE = "64M"
SHELF_METRICS_ADDRESS = "127.0.0.1:9000"  # In each shelf's own namespace.
# Values of a test parameter that says whether the pair has journal.sync.
SYNC_VARIANTS = [pytest.param(True, id="sync"),
                 pytest.param(False, id="no-sync", marks=pytest.mark.without_journal_sync)]
# Where the pair logs while it is in sync. A test starts only once it does. The default settings
# select the local logs.
SHELF_LOG = pytest.mark.parametrize("log_location", ["shelves"])
LOCAL_LOGS = pytest.mark.parametrize("log_location", ["controllers"])
EITHER_LOG = pytest.mark.parametrize("log_location", ["shelves", "controllers"])
# A busy test machine can make a local log slow, and the shelves then log for a doubling period.
LOCAL_LOG_TIMEOUT_SECONDS = 240
FIXED_PEER_TIMEOUT = pytest.mark.settings(
    "giveback.automatic = false", 'detection.peer_timeout = "1s"')
# Around detection.peer_timeout, when the owner records that the mirror is stale.
MIRROR_LOSS_DELAYS_SECONDS = [
    *(pytest.param(delay, marks=FIXED_PEER_TIMEOUT) for delay in (0, 0.9, 1.0, 1.1)),
    *(pytest.param(delay, id=f"auto-{delay}") for delay in (0.18, 0.22, 0.26))]


def format_cluster_file(network: Network, settings: list[str], is_preallocated: bool,
                        journal_size: str) -> str:
    def format_node(table: str, name: str) -> list[str]:
        return [f"[[pairs.{table}]]", f'name = "{name}"', f'directory = "{name}"',
                f'address = "{network.get_address(name)}:7000"']

    # Preallocated disks of the larger pools would take 3.5 GiB for each concurrent test.
    capacity = "64M" if is_preallocated else "512M"
    lines = ["version = 1", 'secret_file = "secret"', 'key_file = "secret"', *settings,
             f"shelf.preallocate = {str(is_preallocated).lower()}",
             "[[pairs]]", 'name = "pair0"', f'journal_size = "{journal_size}"']
    for name in CONTROLLERS:
        lines += format_node("controllers", name)
        lines += [f'link_address = "{network.get_address(name, Subnet.LINK)}:7100"',
                  "[[pairs.pools]]", f'name = "{name}-pool0"', f'home_owner = "{name}"',
                  f'capacity = "{capacity}"']
    for name in SHELVES:
        lines += [*format_node("shelves", name), f'metrics_address = "{SHELF_METRICS_ADDRESS}"']
    return "\n".join(lines)


class IsolatedPair:
    """Operator commands run through self.cluster, on a machine that no test cuts off."""

    def __init__(self, cluster: Cluster, network: Network, settings: list[str],
                 is_preallocated: bool = False, journal_size: str = JOURNAL_SIZE) -> None:
        self.network = network
        self.cluster = cluster.with_prefix(network.machines[OPERATOR].command_prefix)
        secret_path = cluster.directory / "secret"
        secret_path.touch(mode=0o600)
        secret_path.write_text(secrets.token_hex())
        cluster.config_path.write_text(
            format_cluster_file(network, settings, is_preallocated, journal_size))
        cluster.run("certificates", "create")

    def get_view(self, machine: str) -> Cluster:
        """Return a Cluster whose commands run on machine."""
        return self.cluster.with_prefix(self.network.machines[machine].command_prefix)

    def get_journal_path(self, controller: str) -> Path:
        return self.cluster.directory / controller / "journal"

    def get_pool(self) -> JsonObject:
        return self.cluster.get_pools(OWNER)[0]

    def start_nodes(self, *nodes: str) -> None:
        """Start those of nodes that are not running, concurrently."""
        def start_node(node: str) -> None:
            self.get_view(node.removesuffix("-watchdog")).run_dev("start", node)

        with ThreadPoolExecutor(len(nodes)) as executor:
            list(executor.map(start_node, nodes))

    def kill_nodes(self, *nodes: str) -> None:
        self.cluster.run_dev("kill", *nodes)

    def pause_nodes(self, *nodes: str) -> None:
        self.cluster.run_dev("pause", *nodes)

    def resume_nodes(self, *nodes: str) -> None:
        self.cluster.run_dev("resume", *nodes)

    def kill_both_controllers(self) -> None:
        """Freeze both first, so that neither reacts to the other's death."""
        self.pause_nodes(*CONTROLLERS)
        self.kill_nodes(*CONTROLLERS)

    def cut_link(self) -> None:
        self.network.partition([OWNER], [PARTNER], Subnet.LINK)

    def throttle_shelves(self, bytes_per_second: str) -> None:
        """Limit the writes to each shelf's data disks. "0" removes the limit."""
        self.cluster.run_dev("throttle", *SHELVES, "--rate", bytes_per_second)

    def wait_for_owner(self, controller: str) -> None:
        self.cluster.wait_for_pools(OWNER, state="online", current_owner=controller)

    def wait_for_shelf(self, shelf: str, state: str) -> None:
        wait_until(lambda: str(self.cluster.get_node(shelf)["state"]) == state,
                   f"{shelf} is {state}")

    def create_pools(self) -> None:
        self.start_nodes(*SHELVES, *CONTROLLERS)
        self.cluster.run("pool", "create", "pair0")

    def restore_redundancy(self) -> None:
        """Heal the network, start every node, and wait until the pair can survive any failure."""
        self.network.heal()
        self.start_nodes(*SHELVES)
        self.start_nodes(*CONTROLLERS)
        self.start_nodes(*WATCHDOGS)
        wait_for_redundancy(self.cluster)

    def return_pools_home(self) -> None:
        self.restore_redundancy()
        for controller in CONTROLLERS:
            self.cluster.run("giveback", controller)
        self.wait_for_owner(OWNER)


@contextlib.contextmanager
def start_isolated_pair(*settings: str, mtu: int = 1500,
                        owner_pool_count: int = 1) -> Iterator[IsolatedPair]:
    """Yield a redundant pair in a temporary directory. settings are lines of its cluster file."""
    with make_directory() as directory, contextlib.closing(Network(MACHINES)) as network:
        network.set_mtu(mtu)
        (directory / "cluster").mkdir()
        pair = IsolatedPair(Cluster(directory / "cluster"), network, list(settings))
        with pair.cluster.config_path.open("a") as file:
            for index in range(1, owner_pool_count):
                file.write(f'\n[[pairs.pools]]\nname = "{OWNER}-pool{index}"\n'
                           f'home_owner = "{OWNER}"\ncapacity = "512M"')
        try:
            pair.create_pools()
            pair.restore_redundancy()
            yield pair
        finally:
            pair.cluster.run_dev("kill", *PAIR_NODES, expected_status=None)
