"""An IsolatedPair with a manager, whose controllers have dedicated portal addresses."""

import contextlib
from typing import Iterator, Sequence

from faults.isolated_pair import HOST, MACHINES, OPERATOR, OWNER, OWNER_WATCHDOG, IsolatedPair
from harness.cluster import CONTROLLERS, WATCHDOGS, Cluster
from harness.network import Network
from harness.waiting import wait_until

NVME_PORT, ISCSI_PORT = 4420, 3260
PORTAL_TAKEOVER_SETTING = "watchdog.portal_takeover_port = 7200"


def get_portal_address(machine: str) -> str:
    return f"203.0.113.{MACHINES.index(machine) + 1}"


class PortalPair(IsolatedPair):
    def __init__(self, cluster: Cluster, network: Network, settings: Sequence[str]) -> None:
        super().__init__(cluster, network, [
            "giveback.automatic = false", 'watchdog.reset_timeout = "1h"', *settings])
        for machine in (*CONTROLLERS, HOST):
            network.machines[machine].configure(
                f"address add {get_portal_address(machine)}/24 dev eth0")
        text = cluster.config_path.read_text()
        for name in CONTROLLERS:
            address = get_portal_address(name)
            text = text.replace(f'directory = "{name}"', f"""directory = "{name}"
                nvme_address = "{address}:{NVME_PORT}"
                iscsi_address = "{address}:{ISCSI_PORT}"\n""")
        for table, name, port in [("managers", "manager", 7300), ("etcd", "etcd", 7400)]:
            text += f"""\n[[{table}]]\nname = "{name}"\ndirectory = "{name}"
                address = "{network.get_address(OPERATOR)}:{port}"\n"""
        cluster.config_path.write_text(text)
        cluster.run("certificates", "create")
        self._has_portal_takeover = PORTAL_TAKEOVER_SETTING in settings

    def create_pools(self) -> None:
        self.cluster.run_dev("start", "etcd", "manager")
        super().create_pools()

    def count_log_lines(self, node: str, text: str) -> int:
        return self.cluster.read_logs()[node].count(text)

    def wait_for_log_line(self, node: str, text: str, count: int = 1) -> None:
        wait_until(lambda: self.count_log_lines(node, text) >= count, f"{node} logs '{text}'")

    def wait_for_portal_takeover_readiness(self) -> None:
        for watchdog in WATCHDOGS if self._has_portal_takeover else ():
            self.wait_for_log_line(watchdog, "ready to take over the portal address")

    def silence_owner_machine(self) -> None:
        """Like a power failure: not even its kernel answers."""
        self.network.machines[OWNER].configure("link set eth0 down")
        self.pause_nodes(OWNER_WATCHDOG, OWNER)

    def repair_owner_machine(self) -> None:
        """Undo silence_owner_machine(), pause_nodes() or kill_nodes()."""
        self.network.machines[OWNER].configure("link set eth0 up")
        self.cluster.run_dev("resume", OWNER_WATCHDOG, OWNER, expected_status=None)
        self.return_pools_home()


@contextlib.contextmanager
def start_portal_pair(cluster: Cluster, settings: Sequence[str] = ()) -> Iterator[PortalPair]:
    with contextlib.closing(Network(MACHINES)) as network, cluster:
        pair = PortalPair(cluster, network, settings)
        pair.create_pools()
        pair.return_pools_home()
        pair.wait_for_portal_takeover_readiness()
        yield pair
