"""One pair with each node in its own network namespace, started as in a real deployment."""

import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from faults.network import Network, Subnet

BINARY = str(Path(os.environ.get("PAIRSTORE_BINARY", "build/pairstore")).resolve())
CONTROLLERS = ("a", "b")
SHELVES = ("s0", "s1", "s2")
WATCHDOGS = ("a-watchdog", "b-watchdog")
MACHINES = (*CONTROLLERS, *SHELVES, "host", "host2", "operator")


class SetupError(Exception):
    pass


def wait_until(predicate, timeout, interval=0.1):
    """Return the first true result of predicate, or None after timeout seconds."""
    deadline = time.monotonic() + timeout
    while True:
        if result := predicate():
            return result
        if time.monotonic() > deadline:
            return None
        time.sleep(interval)


class Pair:
    def __init__(
        self,
        settings=(),
        journal_size="64M",
        capacity="256M",
        home_owners=CONTROLLERS,
        parent_directory=None,
    ):
        self.directory = Path(tempfile.mkdtemp(prefix="pair-", dir=parent_directory))
        self.network = Network(MACHINES)
        self.processes = {}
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

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        for name in sorted(self.processes, key=lambda name: name not in WATCHDOGS):
            self.stop_node(name)
        self.network.close()
        if destination := os.environ.get("PAIRSTORE_LOG_DIRECTORY"):
            shutil.copytree(self.directory / "log", destination, dirs_exist_ok=True)
        shutil.rmtree(self.directory, ignore_errors=True)

    def make_command(self, machine, *arguments):
        return [
            *self.network.machines[machine].command_prefix,
            BINARY,
            "--config",
            str(self.config_path),
            *map(str, arguments),
        ]

    def run_command(self, *arguments, check=True, timeout=120):
        result = subprocess.run(
            self.make_command("operator", *arguments),
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        if check and result.returncode != 0:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def start_process(self, name, command):
        with open(self.directory / "log" / f"{name}.log", "ab") as log_file:
            self.processes[name] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
            )

    def is_running(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def start_nodes(self, *names):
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

    def send_signal(self, name, signal_number):
        if self.is_running(name):
            self.processes[name].send_signal(signal_number)

    def stop_node(self, name, signal_number=signal.SIGKILL):
        self.send_signal(name, signal_number)
        if name in self.processes:
            return self.processes[name].wait(60)

    def throttle_shelves(self, bytes_per_second):
        """Limit the data disk writes of each shelf, as `pairstore dev throttle` does."""
        for name in SHELVES:
            (self.directory / name / "write-limit").write_text(str(bytes_per_second))
            self.send_signal(name, signal.SIGUSR1)

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def get_pool(self, index=0):
        return self.get_status()["pools"][index]

    def is_redundant(self):
        return all(
            pool["state"] == "online"
            and pool["mirror_state"] == "in_sync"
            and pool["takeover_possible"]
            and not pool.get("degraded_bytes")
            for pool in self.get_status()["pools"]
        )

    def create_pools(self):
        self.run_command("certificates", "create")
        self.start_nodes(*SHELVES, *CONTROLLERS, *WATCHDOGS)
        time.sleep(0.5)
        self.run_command("pool", "create", "pair0")
        self.return_pools_home()

    def return_pools_home(self):
        if not wait_until(self.is_redundant, 60):
            raise SetupError("the pools are not in_sync after 60 s")
        for name in CONTROLLERS:
            self.run_command("giveback", name)
        if not wait_until(self.is_redundant, 60):
            raise SetupError("the pools are not in_sync after the giveback")

    def attach_volumes(self, machine, *arguments):
        """Start an NBD gateway on machine, and return the path of its socket."""
        socket_path = self.directory / f"{machine}.sock"
        self.start_process(
            f"gateway-{machine}",
            self.make_command(machine, "attach", *arguments, "--socket", socket_path),
        )
        if not wait_until(socket_path.exists, 20):
            raise SetupError(f"the gateway did not create {socket_path}")
        return socket_path

    def read_log(self, name):
        return (self.directory / "log" / f"{name}.log").read_text(errors="replace")


def run_script(main):
    """Exit with the result of main(), or with 2 if it raises an exception."""
    try:
        status = main()
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error}")
        status = 2
    sys.exit(status)
