"""One pair with each node in its own network namespace, started as in a real deployment."""

import contextlib
import json
import secrets
import signal
import subprocess
import time
import uuid
from pathlib import Path
from typing import Any, Optional, Sequence

import nbd

from harness.cluster import BINARY, CommandResult, JsonObject
from harness.network import Network, Subnet
from harness.reproducer import SetupError, make_directory
from harness.waiting import poll_until

CONTROLLERS = ("a", "b")
SHELVES = ("s0", "s1", "s2")
WATCHDOGS = ("a-watchdog", "b-watchdog")
MACHINES = (*CONTROLLERS, *SHELVES, "host", "host2", "operator")


class Pair:
    def __init__(self, settings: Sequence[str] = (), journal_size: str = "64M",
                 capacity: str = "256M", home_owners: Sequence[str] = CONTROLLERS,
                 parent_directory: Optional[str] = None) -> None:
        self._resources = contextlib.ExitStack()
        self.directory = self._resources.enter_context(make_directory(parent_directory))
        self.network = Network(MACHINES)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.config_path = self.directory / "cluster.toml"
        self.pool_names = [f"p{index}" for index in range(len(home_owners))]
        (self.directory / "log").mkdir()
        (self.directory / "secret").touch(mode=0o600)
        (self.directory / "secret").write_text(secrets.token_hex())
        lines = [
            "version = 1",
            'secret_file = "secret"',
            'key_file = "secret"',
            *settings,
            "[[pairs]]",
            'name = "pair0"',
            f'journal_size = "{journal_size}"',
        ]
        for name in CONTROLLERS:
            lines += [
                "[[pairs.controllers]]",
                f'name = "{name}"',
                f'address = "{self.network.get_address(name)}:7000"',
                f'link_address = "{self.network.get_address(name, Subnet.LINK)}:7100"',
            ]
        for name in SHELVES:
            lines += [
                "[[pairs.shelves]]",
                f'name = "{name}"',
                f'address = "{self.network.get_address(name)}:7000"',
            ]
        for name, home_owner in zip(self.pool_names, home_owners):
            lines += [
                "[[pairs.pools]]",
                f'name = "{name}"',
                f'home_owner = "{home_owner}"',
                f'capacity = "{capacity}"',
            ]
        self.config_path.write_text("\n".join(lines) + "\n")

    def __enter__(self) -> "Pair":
        return self

    def __exit__(self, *exception_info: object) -> None:
        for name in sorted(self.processes, key=lambda name: name not in WATCHDOGS):
            self.stop_node(name)
        self.network.close()
        self._resources.close()

    def make_command(self, machine: str, *arguments: object) -> list[str]:
        return [
            *self.network.machines[machine].command_prefix,
            str(BINARY),
            "--config",
            str(self.config_path),
            *map(str, arguments),
        ]

    def run_command(self, *arguments: object, check: bool = True,
                    timeout: float = 120) -> CommandResult:
        result = subprocess.run(
            self.make_command("operator", *arguments),
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        if check and result.returncode != 0:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def start_process(self, name: str, command: Sequence[str]) -> None:
        with open(self.directory / "log" / f"{name}.log", "ab") as log_file:
            self.processes[name] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
            )

    def is_running(self, name: str) -> bool:
        return name in self.processes and self.processes[name].poll() is None

    def start_nodes(self, *names: str) -> None:
        for name in names:
            if self.is_running(name):
                continue
            if name in WATCHDOGS:
                command = self.make_command(name[0], "watchdog", name, "--no-restart")
            else:
                command = self.make_command(
                    name,
                    "shelf" if name in SHELVES else "controller",
                    name,
                    "--allow-fault-injection",
                )
            self.start_process(name, command)

    def send_signal(self, name: str, signal_number: int) -> None:
        if self.is_running(name):
            self.processes[name].send_signal(signal_number)

    def stop_node(self, name: str, signal_number: int = signal.SIGKILL) -> Optional[int]:
        self.send_signal(name, signal_number)
        return self.processes[name].wait(60) if name in self.processes else None

    def throttle_shelves(self, bytes_per_second: int) -> None:
        """Limit the data disk writes of each shelf, as `pairstore dev throttle` does."""
        for name in SHELVES:
            (self.directory / name / "write-limit").write_text(str(bytes_per_second))
            self.send_signal(name, signal.SIGUSR1)

    def get_status(self) -> JsonObject:
        return dict(json.loads(self.run_command("status", "--json").stdout))

    def get_pool(self, index: int = 0) -> JsonObject:
        return dict(self.get_status()["pools"][index])

    def is_redundant(self) -> bool:
        return all(
            pool["state"] == "online"
            and pool["mirror_state"] == "in_sync"
            and pool["takeover_possible"]
            and not pool.get("degraded_bytes")
            for pool in self.get_status()["pools"]
        )

    def create_pools(self) -> None:
        self.run_command("certificates", "create")
        self.start_nodes(*SHELVES, *CONTROLLERS, *WATCHDOGS)
        time.sleep(0.5)
        self.run_command("pool", "create", "pair0")
        self.return_pools_home()

    def return_pools_home(self) -> None:
        if not poll_until(self.is_redundant, 60):
            raise SetupError("the pools are not in_sync after 60 s")
        for name in CONTROLLERS:
            self.run_command("giveback", name)
        if not poll_until(self.is_redundant, 60):
            raise SetupError("the pools are not in_sync after the giveback")

    def attach_volumes(self, machine: str, *arguments: object) -> Path:
        """Start an NBD gateway on machine, and return the path of its socket."""
        socket_path = self.directory / f"{machine}.sock"
        self.start_process(
            f"gateway-{machine}",
            self.make_command(machine, "attach", *arguments, "--socket", socket_path),
        )
        if not poll_until(socket_path.exists, 20):
            raise SetupError(f"the gateway did not create {socket_path}")
        return socket_path

    def read_log(self, name: str) -> str:
        return (self.directory / "log" / f"{name}.log").read_text(errors="replace")


def renew_boot_id(pair: Pair, machine: str) -> None:
    """Give machine a new boot ID, as after a reboot."""
    path = pair.directory / f"{machine}.boot_id"
    is_mounted = path.exists()
    path.write_text(f"{uuid.uuid4()}\n")
    if not is_mounted:
        subprocess.run([*pair.network.machines[machine].command_prefix, "mount", "--bind", path,
                        "/proc/sys/kernel/random/boot_id"], check=True)


def attach_volume(pair: Pair, volume: str, machine: str = "host") -> Any:
    handle = nbd.NBD()
    handle.connect_uri(f"nbd+unix:///{volume}?socket={pair.attach_volumes(machine, volume)}")
    return handle
