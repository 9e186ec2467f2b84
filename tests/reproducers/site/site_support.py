"""A generated five-machine pair in private network and mount namespaces, with NBD clients."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import nbd

BINARY = Path(os.environ.get("PAIRSTORE_BINARY", "build/pairstore")).resolve()
IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20
BLOCK_SIZE = 4096
POOL = "pair0-a-pool0"
CONTROLLERS = ("pair0-a", "pair0-b")
SHELVES = ("pair0-shelf0", "pair0-shelf1", "pair0-shelf2")
# Controllers A and B, three shelves and the manager.
IPV4_ADDRESSES = [f"192.0.2.{index}" for index in range(1, 7)]
IPV6_ADDRESSES = [f"2001:db8::{index}" for index in range(1, 7)]
HOST_NAMES = [f"{name}.storage.test" for name in ("a", "b", "s0", "s1", "s2", "m")]
PAUSE_LIMIT_SECONDS = 15


class SetupError(Exception):
    pass


def wait_until(predicate, description, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise SetupError(f"timeout after {timeout_seconds} s: {description}")
        time.sleep(0.05)
    return value


def is_true_within(predicate, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def run_command(*words, **options):
    return subprocess.run([str(word) for word in words], check=True, **options)


def set_packet_filter(*rules):
    """Replace the input rules of this network namespace."""
    text = (
        "flush ruleset\ntable inet faults {\nchain input {\ntype filter hook input priority 0;\n"
        + "\n".join(rules)
        + "\n}\n}\n"
    )
    run_command("nft", "-f", "-", input=text, text=True)


class Site:
    """The cluster of `pairstore config generate`, with each node as a child process."""

    def __init__(self, stack):
        self.stack = stack
        self.root = Path(tempfile.mkdtemp(prefix="pairstore-"))
        stack.callback(self.remove_files)
        self.config_path = self.root / "site" / "cluster.toml"
        self.data_directory = self.root / "data"
        self.log_directory = self.root / "log"
        self.data_directory.mkdir()
        self.log_directory.mkdir()
        self.processes = {}
        for address in IPV4_ADDRESSES:
            run_command("ip", "address", "add", f"{address}/32", "dev", "lo")

    def remove_files(self):
        if directory := os.environ.get("PAIRSTORE_LOG_DIRECTORY"):
            shutil.copytree(self.log_directory, directory, dirs_exist_ok=True)
        shutil.rmtree(self.root, ignore_errors=True)

    def add_ipv6_addresses(self):
        for address in IPV6_ADDRESSES:
            run_command("ip", "address", "add", f"{address}/128", "dev", "lo", "nodad")

    def replace_system_file(self, path, text):
        """Bind-mount a file with text over path, in this mount namespace only."""
        replacement = self.root / Path(path).name
        is_mounted = replacement.exists()
        replacement.write_text(text)
        if not is_mounted:
            run_command("mount", "--bind", replacement, path)

    def mount_tmpfs(self, directory, size):
        directory.mkdir(exist_ok=True)
        run_command("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", directory)
        self.stack.callback(subprocess.run, ["umount", "--lazy", str(directory)])
        return directory

    def generate_config(self, *arguments, machines=IPV4_ADDRESSES, settings=None):
        options = [
            word
            for key, value in {"shelf.preallocate": "false", **(settings or {})}.items()
            for word in ("--set", f"{key}={value}")
        ]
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

    def start_nodes(self, prefixes=None):
        for node in (
            "etcd",
            *SHELVES,
            *CONTROLLERS,
            "pair0-a-watchdog",
            "pair0-b-watchdog",
            "manager",
        ):
            self.start_node(node, prefix=(prefixes or {}).get(node, ()))
        results = []

        def create_pools():
            results.append(self.run("pool", "create", "pair0", check=False))
            return results[-1].returncode == 0

        if not is_true_within(create_pools, 40):
            raise SetupError(f"pool create failed: {results[-1].output}")
        self.wait_for_redundancy()
        return self

    def start_process(self, name, command, **options):
        with (self.log_directory / f"{name}.log").open("ab") as log_file:
            process = subprocess.Popen(
                [str(word) for word in command],
                **{"stdin": subprocess.DEVNULL, "stdout": log_file, "stderr": log_file, **options},
            )
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        self.processes[name] = process
        return process

    def start_node(self, node, prefix=(), **options):
        role = next(
            (role for role in ("watchdog", "shelf", "etcd", "manager") if role in node),
            "controller",
        )
        arguments = ["--no-restart"] if role == "watchdog" else []
        return self.start_process(
            node, [*prefix, *self.make_command(role, node, *arguments)], **options
        )

    def stop_node(self, node, signal_number=signal.SIGTERM):
        self.processes[node].send_signal(signal_number)
        self.processes[node].wait(30)

    def read_log(self, name):
        return (self.log_directory / f"{name}.log").read_text(errors="replace")

    def make_command(self, *arguments, config_path=None):
        return [
            str(word) for word in (BINARY, "--config", config_path or self.config_path, *arguments)
        ]

    def run(self, *arguments, check=True, prefix=(), config_path=None):
        result = subprocess.run(
            [*map(str, prefix), *self.make_command(*arguments, config_path=config_path)],
            capture_output=True,
            text=True,
            timeout=150,
        )
        result.output = (result.stdout + result.stderr).strip()
        if check and result.returncode != 0:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.output}")
        return result

    def run_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def get_pool(self, name=POOL):
        return next(pool for pool in self.run_json("status")["pools"] if pool["name"] == name)

    def is_redundant(self):
        return all(
            pool["state"] == "online"
            and pool["mirror_state"] == "in_sync"
            and pool["takeover_possible"]
            for pool in self.run_json("status")["pools"]
        )

    def wait_for_redundancy(self, timeout_seconds=60):
        wait_until(self.is_redundant, "every pool is online and in sync", timeout_seconds)

    def create_volume(self, name, size="64M", controller="pair0-a"):
        self.run("volume", "create", name, "--size", size, "--controller", controller)

    def start_gateway(
        self, volume, *arguments, socket_path=None, prefix=(), config_path=None, **options
    ):
        """Run `pairstore attach`, and return its process with the attribute `uri`."""
        socket_path = socket_path or self.root / f"{os.urandom(4).hex()}.sock"
        Path(socket_path).unlink(missing_ok=True)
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
            lambda: Path(socket_path).exists() or process.poll() is not None,
            f"the gateway of {volume} listens",
            90,
        )
        if process.poll() is not None:
            raise SetupError(f"attach {volume} failed: {self.read_log('gateway')[-400:].strip()}")
        process.socket_path = socket_path
        process.uri = f"nbd+unix:///{volume}?socket={socket_path}"
        return process


def connect_nbd(uri):
    handle = nbd.NBD()
    handle.add_meta_context("base:allocation")
    handle.connect_uri(uri)
    return handle


def write_bytes(handle, contents, offset=0):
    for start in range(0, len(contents), MIB):
        handle.pwrite(bytes(contents[start:start + MIB]), offset + start)


def read_bytes(handle, length, offset=0):
    return b"".join(
        handle.pread(min(MIB, length - start), offset + start) for start in range(0, length, MIB)
    )


class VerifyingWriter:
    """A thread that reads each block back before it overwrites it, and measures the pauses."""

    def __init__(self, uri, block_count=256):
        self.handle = connect_nbd(uri)
        self.block_count = block_count
        self.error = None
        self.write_count = 0
        self.max_pause_seconds = 0
        self.progress_time = time.monotonic()
        self.is_stopping = False
        self.thread = threading.Thread(target=self.write_blocks, daemon=True)
        self.thread.start()
        wait_until(lambda: self.write_count > 10 or self.error, "the first writes")

    def write_blocks(self):
        contents = {}
        try:
            while not self.is_stopping:
                offset = self.write_count % self.block_count * BLOCK_SIZE
                if offset in contents and self.handle.pread(BLOCK_SIZE, offset) != contents[offset]:
                    self.error = f"wrong data at offset {offset}"
                    return
                contents[offset] = os.urandom(BLOCK_SIZE)
                self.handle.pwrite(contents[offset], offset)
                self.max_pause_seconds = self.get_max_pause()
                self.progress_time = time.monotonic()
                self.write_count += 1
                time.sleep(0.002)
        except nbd.Error as error:
            self.error = str(error)

    def get_max_pause(self):
        return max(self.max_pause_seconds, time.monotonic() - self.progress_time)

    def verify_progress(self, timeout_seconds=30):
        """Wait for one pass over the blocks. Return (has_bug, summary)."""
        target_count = self.write_count + self.block_count
        is_complete = is_true_within(
            lambda: self.write_count > target_count or self.error, timeout_seconds
        )
        pause_seconds = self.get_max_pause()
        return (
            bool(self.error) or not is_complete or pause_seconds > PAUSE_LIMIT_SECONDS,
            (
                f"{self.write_count} writes, longest pause {pause_seconds:.1f} s"
                f"{'' if is_complete else ' and not resumed'}, error: {self.error}"
            ),
        )


class NameServer:
    """Answers A queries for HOST_NAMES on a loopback address, unless `is_silent` is set."""

    def __init__(self, address):
        self.records = dict(zip(HOST_NAMES, IPV4_ADDRESSES))
        self.is_silent = False
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.answer_queries, daemon=True).start()

    def answer_queries(self):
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
            if has_answer:
                reply += struct.pack(">3HIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(address)
            self.socket.sendto(reply, client)


def make_clock_prefix(offset_path):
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


def fill_file_system(directory):
    """Fill the small tmpfs at directory, and return the path of the filler file."""
    path = directory / "filler"
    with contextlib.suppress(OSError), path.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(BLOCK_SIZE))
    return path


def run_case(check_case):
    """check_case(site) returns (has_bug, summary). Exit with 1, 0, or 2 for a failed set-up."""
    if not os.environ.get("PAIRSTORE_SCRIPT_NAMESPACE"):
        os.environ["PAIRSTORE_SCRIPT_NAMESPACE"] = "1"
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--propagation",
                "private",
                sys.executable,
                "-u",
                *sys.argv,
            ],
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        run_command("ip", "link", "set", "lo", "up")
        with contextlib.ExitStack() as stack:
            has_bug, summary = check_case(Site(stack))
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {error}")
        os._exit(2)
    print(("BUG: " if has_bug else "OK: ") + summary)
    os._exit(1 if has_bug else 0)
