"""One machine of a measurement on several machines: its role, its barrier and its counters."""

import collections
import contextlib
import http.client
import json
import re
import socket
import time
import tomllib
from pathlib import Path
from typing import Optional

from harness.cluster import Cluster, JsonObject
from harness.waiting import wait_until

PLAN_FILE_NAME = "machines.json"
BARRIER_TIMEOUT_SECONDS = 500
TCP_ESTABLISHED = "01"
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRIC_PATTERN = re.compile(
    r"^pairstore_(pool_written_bytes|pool_read_bytes|pool_store_written_bytes|loop_busy_seconds|"
    r"shelf_(?:log_)?(?:written|read)_bytes)_total(?:\S*source=\"(\w+))?\S* (\S+)$", re.M)
JOURNAL_PATTERN = re.compile(r"^pairstore_pool_journal_(used|size)_bytes\S* (\S+)$", re.M)


def list_machine_names(pair_count: int, shelf_count: int) -> list[str]:
    """Return the names of the machines' nodes, in the order of their addresses."""
    controllers = [f"pair{index}-{side}" for index in range(pair_count) for side in "ab"]
    shelves = [f"pair{index}-shelf{shelf_index}" for index in range(pair_count)
               for shelf_index in range(shelf_count)]
    return ["manager", *controllers, *shelves, *(f"{name}-load" for name in controllers)]


def get_role(machine_name: str) -> str:
    return next((role for role in ("manager", "shelf", "load") if role in machine_name),
                "controller")


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class Machine:
    def __init__(self, cluster: Cluster, index: int, output_directory: Path) -> None:
        self.cluster = cluster
        self.plan: JsonObject = json.loads((cluster.directory / PLAN_FILE_NAME).read_text())
        self.addresses: dict[str, str] = self.plan["addresses"]
        if not 0 <= index < len(self.addresses):
            raise SystemExit(f"--machine {index} is not between 0 and {len(self.addresses) - 1}")
        self.name = list(self.addresses)[index]
        self.role = get_role(self.name)
        self.pair = self.name.partition("-")[0]
        self._output_directory = output_directory
        self._node: JsonObject = next(
            (node for pair in tomllib.loads(cluster.config_path.read_text())["pairs"]
             for node in pair["controllers"] + pair["shelves"] if node["name"] == self.name), {})

    def list_machines(self, role: str) -> list[str]:
        return [name for name in self.addresses if get_role(name) == role]

    def list_nodes(self) -> list[str]:
        nodes: dict[str, list[str]] = {
            "manager": ["etcd", "manager"], "controller": [self.name, f"{self.name}-watchdog"],
            "shelf": [self.name], "load": []}
        return nodes[self.role]

    def list_volumes(self, controller: str) -> list[str]:
        """Return the volumes in the pool of controller that have load."""
        return [f"{controller}-v{index}" for index in range(self.plan["hosts_per_pool"])]

    def wait_for_all_machines(self) -> float:
        """Return, on every machine, the manager's time at which the last machine has called."""
        address = (self.addresses["manager"], self.plan["barrier_port"])
        if self.role == "manager":
            with socket.create_server(("", address[1]), backlog=len(self.addresses)) as listener:
                listener.settimeout(BARRIER_TIMEOUT_SECONDS)
                peers = [listener.accept()[0] for _ in range(len(self.addresses) - 1)]
            release_time = time.time()
            for peer in peers:
                with peer:
                    peer.sendall(str(release_time).encode())
            return release_time

        def try_connect() -> Optional[socket.socket]:
            with contextlib.suppress(ConnectionError):
                return socket.create_connection(address, BARRIER_TIMEOUT_SECONDS)
            return None

        with wait_until(try_connect, "machine 0 runs this step", BARRIER_TIMEOUT_SECONDS,
                        interval=0.2) as connection:
            return float(connection.makefile().read())

    def write_result(self, step: str, start_time: float, values: JsonObject) -> None:
        site = self.cluster.directory.name
        self._output_directory.mkdir(parents=True, exist_ok=True)
        path = self._output_directory / f"{site}.{step}.{start_time:.0f}.{self.name}.json"
        path.write_text(json.dumps({"site": site, "step": step, "start_time": start_time,
                                    "machine": self.name, **values}))

    def read_counters(self) -> dict[str, float]:
        """Return counters that only grow until the node restarts, and gauges named current_*."""
        counters: dict[str, float] = collections.defaultdict(float, time=time.time())
        counters.update(zip(CPU_STATES, map(float, Path("/proc/stat").read_text().split()[1:])))
        for line in Path("/proc/net/dev").read_text().splitlines():
            name, _, fields = line.partition(":")
            if name.strip() == self.plan["interface"]:
                counters["received_bytes"] = float(fields.split()[0])
                counters["sent_bytes"] = float(fields.split()[8])
        counters["disk_busy_ms"] = max(
            float(line.split()[12]) for line in Path("/proc/diskstats").read_text().splitlines())
        counters["current_unacknowledged_bytes"] = sum(
            int(fields[4].partition(":")[0], 16)
            for fields in map(str.split, Path("/proc/net/tcp").read_text().splitlines())
            if fields[3] == TCP_ESTABLISHED)
        if self._node:
            with contextlib.suppress(OSError, ValueError, http.client.HTTPException):  # It is down.
                stat = Path(f"/proc/{self.cluster.get_process_id(self.name)}/stat").read_text()
                counters["node_ticks"] = sum(map(float, stat.rpartition(")")[2].split()[11:13]))
                metrics = self._read_metrics()
                for name, source, value in METRIC_PATTERN.findall(metrics):
                    counters[source or name] += float(value)
                for name, value in JOURNAL_PATTERN.findall(metrics):
                    counters[f"current_journal_{name}_bytes"] += float(value)
        return counters

    def _read_metrics(self) -> str:
        with contextlib.closing(http.client.HTTPConnection(
                self._node["metrics_address"], timeout=0.8)) as connection:
            connection.request("GET", "/metrics")
            return connection.getresponse().read().decode()
