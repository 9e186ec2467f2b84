"""A generated five-machine pair in the namespaces of a script, and faults of its environment."""

import contextlib
import itertools
import json
import os
import re
import signal
import socket
import struct
import subprocess
import threading
from pathlib import Path
from typing import Any, Callable, Mapping, Optional, Sequence

from harness.cluster import (CONTROLLERS, POOL, SHELVES, Cluster, CommandResult, JsonObject,
                             get_output)
from harness.reproducer import Settings, SetupError, Verdict, run_scenario
from harness.units import BLOCK_SIZE
from harness.waiting import poll_until, wait_until

# Controllers A and B, three shelves and the manager.
IPV4_ADDRESSES = [f"192.0.2.{index}" for index in range(1, 7)]
IPV6_ADDRESSES = [f"2001:db8::{index}" for index in range(1, 7)]
HOST_NAMES = [f"{name}.storage.test" for name in ("a", "b", "s0", "s1", "s2", "m")]


class Process(subprocess.Popen[bytes]):
    # Only for a gateway.
    socket_path: Path
    uri: str


def run_command(*words: object, **options: Any) -> Any:
    return subprocess.run([str(word) for word in words], check=True, **options)


class Site:
    """The cluster of `pairstore config generate`, with each node as a child process."""

    def __init__(self, stack: contextlib.ExitStack, directory: Path) -> None:
        self.stack = stack
        self.root = directory
        self.config_path = self.root / "site" / "cluster.toml"
        self.data_directory = self.root / "data"
        self.log_directory = self.root / "log"
        self.data_directory.mkdir()
        self.log_directory.mkdir()
        self.processes: dict[str, Process] = {}
        for address in IPV4_ADDRESSES:
            run_command("ip", "address", "add", f"{address}/32", "dev", "lo")

    def add_ipv6_addresses(self) -> None:
        for address in IPV6_ADDRESSES:
            run_command("ip", "address", "add", f"{address}/128", "dev", "lo", "nodad")

    def replace_system_file(self, path: str, text: str) -> None:
        """Bind-mount a file with text over path, in this mount namespace only."""
        replacement = self.root / Path(path).name
        is_mounted = replacement.exists()
        replacement.write_text(text)
        if not is_mounted:
            run_command("mount", "--bind", replacement, path)

    def mount_tmpfs(self, directory: Path, size: str) -> Path:
        directory.mkdir(exist_ok=True)
        run_command("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", directory)
        self.stack.callback(subprocess.call, ["umount", "--lazy", directory])
        return directory

    def generate_config(self, *arguments: object, machines: Sequence[str] = IPV4_ADDRESSES,
                        settings: Settings = None) -> "Site":
        values = {"shelf.preallocate": "false"} | dict(settings or {})
        options = [word for key, value in values.items() for word in ("--set", f"{key}={value}")]
        self.run(
            "config",
            "generate",
            self.root / "site",
            "--pair",
            ",".join(machines[:5]),
            "--manager",
            machines[5],
            "--pool-size",
            "256M",
            "--journal-size",
            "32M",
            "--data-directory",
            self.data_directory,
            *options,
            *arguments,
        )
        # All nodes share one loopback interface, so each needs its own metrics port.
        ports = itertools.count(9000)
        self.config_path.write_text(
            re.sub(
                r'metrics_address = ".*"',
                lambda _: f'metrics_address = "127.0.0.1:{next(ports)}"',
                self.config_path.read_text(),
            )
        )
        return self

    def start_nodes(self, prefixes: Optional[Mapping[str, Sequence[str]]] = None) -> "Site":
        for node in (
            "etcd",
            *SHELVES,
            *CONTROLLERS,
            "pair0-a-watchdog",
            "pair0-b-watchdog",
            "manager",
        ):
            self.start_node(node, prefix=(prefixes or {}).get(node, ()))
        results: list[CommandResult] = []

        def create_pools() -> bool:
            results.append(self.run("pool", "create", "pair0", expected_status=None))
            return results[-1].returncode == 0

        if not poll_until(create_pools, 40):
            raise SetupError(f"pool create failed: {get_output(results[-1])}")
        self.wait_for_redundancy()
        return self

    def start_process(self, name: str, command: Sequence[object], **options: Any) -> Process:
        with (self.log_directory / f"{name}.log").open("ab") as log_file:
            streams: Any = {"stdin": subprocess.DEVNULL, "stdout": log_file, "stderr": log_file}
            process = Process([str(word) for word in command], **(streams | options))
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        self.processes[name] = process
        return process

    def start_node(self, node: str, prefix: Sequence[str] = (), **options: Any) -> Process:
        role = next(
            (role for role in ("watchdog", "shelf", "etcd", "manager") if role in node),
            "controller",
        )
        arguments = ["--no-restart"] if role == "watchdog" else []
        return self.start_process(
            node, [*prefix, *self.make_command(role, node, *arguments)], **options
        )

    def stop_node(self, node: str, signal_number: int = signal.SIGTERM) -> None:
        self.processes[node].send_signal(signal_number)
        self.processes[node].wait(30)

    def read_log(self, name: str) -> str:
        return (self.log_directory / f"{name}.log").read_text(errors="replace")

    def make_command(self, *arguments: object, config_path: Optional[Path] = None) -> list[str]:
        view = Cluster(self.root, host_file=config_path or self.config_path)
        return view.make_command(*arguments)

    def run(self, *arguments: object, expected_status: Optional[int] = 0,
            prefix: Sequence[str] = (), config_path: Optional[Path] = None) -> CommandResult:
        view = Cluster(self.root, command_prefix=prefix, host_file=config_path or self.config_path)
        return view.run(*arguments, expected_status=expected_status)

    def run_json(self, *arguments: object, **options: Any) -> JsonObject:
        return dict(json.loads(self.run(*arguments, "--json", **options).stdout))

    def get_pool(self, name: str = POOL) -> JsonObject:
        return next(pool for pool in self.run_json("status")["pools"] if pool["name"] == name)

    def is_redundant(self) -> bool:
        return all(
            pool["state"] == "online"
            and pool["mirror_state"] == "in_sync"
            and pool["takeover_possible"]
            for pool in self.run_json("status")["pools"]
        )

    def wait_for_redundancy(self, timeout_seconds: float = 60) -> None:
        wait_until(self.is_redundant, "every pool is online and in sync", timeout_seconds)

    def create_volume(self, name: str, size: str = "64M", controller: str = "pair0-a") -> None:
        self.run("volume", "create", name, "--size", size, "--controller", controller)

    def start_gateway(self, volume: str, *arguments: object, socket_path: Optional[Path] = None,
                      prefix: Sequence[str] = (), config_path: Optional[Path] = None,
                      **options: Any) -> Process:
        """Run `pairstore attach`, and wait for its socket."""
        socket_path = socket_path or self.root / f"{os.urandom(4).hex()}.sock"
        process_socket = Path(socket_path)
        process_socket.unlink(missing_ok=True)
        process = self.start_process(
            "gateway",
            [
                *prefix,
                *self.make_command(
                    "attach", volume, "--socket", socket_path, *arguments, config_path=config_path
                ),
            ],
            **options,
        )
        wait_until(
            lambda: process_socket.exists() or process.poll() is not None,
            f"the gateway of {volume} listens",
            90,
        )
        if process.poll() is not None:
            raise SetupError(f"attach {volume} failed: {self.read_log('gateway')[-400:].strip()}")
        process.socket_path = socket_path
        process.uri = f"nbd+unix:///{volume}?socket={socket_path}"
        return process


def run_site_script(check_case: Callable[[Site], Verdict]) -> None:
    run_scenario(lambda stack, directory: check_case(Site(stack, directory)))


class NameServer:
    """Answers A queries for HOST_NAMES on a loopback address, unless `is_silent` is set."""

    def __init__(self, address: str) -> None:
        self.records = dict(zip(HOST_NAMES, IPV4_ADDRESSES))
        self.is_silent = False
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.answer_queries, daemon=True).start()

    def answer_queries(self) -> None:
        while True:
            query, client = self.socket.recvfrom(512)
            if self.is_silent:
                continue
            labels, position = [], 12
            while query[position]:
                labels.append(query[position + 1:position + 1 + query[position]].decode())
                position += query[position] + 1
            address = self.records.get(".".join(labels))
            has_answer = address is not None and query[position + 1:position + 3] == b"\0\1"
            reply = query[:2] + struct.pack(
                ">5H", 0x8580 if address else 0x8583, 1, has_answer, 0, 0
            )
            reply += query[12:position + 5]
            if address and has_answer:
                reply += struct.pack(">3HIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(address)
            self.socket.sendto(reply, client)


def make_clock_prefix(offset_path: Path) -> list[str]:
    """Return a command prefix that adds the offset in offset_path to the wall clock only."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if library is None:
        raise SetupError("libfaketime is missing; install the package faketime")
    return [
        "env",
        f"LD_PRELOAD={library}",
        f"FAKETIME_TIMESTAMP_FILE={offset_path}",
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "NO_FAKE_STAT=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
    ]


def fill_file_system(directory: Path) -> Path:
    """Fill the small tmpfs at directory, and return the path of the filler file."""
    path = directory / "filler"
    with contextlib.suppress(OSError), path.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(BLOCK_SIZE))
    return path
