import contextlib
import dataclasses
import functools
import json
import os
import re
import signal
import subprocess
from pathlib import Path
from typing import Any, Mapping, Optional, Sequence

from harness.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("PAIRSTORE_BUILD_DIR", REPOSITORY_ROOT / "build")).resolve()
BINARY = Path(os.environ.get("PAIRSTORE_BINARY", BUILD_DIRECTORY / "pairstore")).resolve()
# For downloads and earlier releases, which all checkouts share. Also in scripts/common.sh.
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "pairstore"
COMMAND_TIMEOUT_SECONDS = 300

CONTROLLERS = ("pair0-a", "pair0-b")
SHELVES = ("pair0-shelf0", "pair0-shelf1", "pair0-shelf2")
WATCHDOGS = ("pair0-a-watchdog", "pair0-b-watchdog")
PAIR_NODES = (*WATCHDOGS, *CONTROLLERS, *SHELVES)
POOL = "pair0-a-pool0"
# On an overloaded machine a controller can stall for long enough to lose its pools or its mirror.
# Longer timeouts keep such a second fault out of a test of crashes.
STALL_TOLERANT_SETTINGS = {"watchdog.hang_timeout": "5s", "detection.peer_timeout": "5s"}
# For tests of the disk log, which a new pool otherwise uses only without a mirror.
SHELF_LOG_SETTINGS = {"journal.log": "shelves"}
# For every cluster of the test run, unless its test chooses a mode.
THREAD_MODE = os.environ.get("PAIRSTORE_THREAD_MODE")
# Most tests write repeated patterns, which would neither fill a pool nor cover its disks otherwise.
COMPRESSION = os.environ.get("PAIRSTORE_COMPRESSION", "off")

CommandResult = subprocess.CompletedProcess[str]
JsonObject = dict[str, Any]


def get_output(result: CommandResult) -> str:
    return (result.stdout + result.stderr).strip()


@functools.cache
def supports_compression(binary: Path) -> bool:
    return b"--compression" in subprocess.check_output([binary, "volume", "create", "--help"])


@dataclasses.dataclass
class Cluster:
    """The local cluster in directory. As a context manager, it stops all nodes on exit."""

    directory: Path
    base_port: Optional[int] = None
    binary: Path = BINARY
    command_prefix: Sequence[str] = ()
    host_file: Optional[Path] = None
    # For each `volume create` without the option. None keeps the program's default.
    compression: Optional[str] = COMPRESSION
    # Closed after the nodes have stopped.
    resources: contextlib.ExitStack = dataclasses.field(
        default_factory=contextlib.ExitStack, compare=False, repr=False)

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *exception_info: object) -> None:
        with self.resources:
            if (self.directory / "run").exists():
                self.stop()

    @property
    def config_path(self) -> Path:
        return self.host_file or self.directory / "cluster.toml"

    def with_prefix(self, command_prefix: Sequence[str]) -> "Cluster":
        """Return a view that runs every command under command_prefix, such as nsenter."""
        return dataclasses.replace(self, command_prefix=command_prefix)

    def make_command(self, *arguments: object) -> list[str]:
        if (self.compression and arguments[:2] == ("volume", "create")
                and "--compression" not in arguments and supports_compression(self.binary)):
            arguments += ("--compression", self.compression)
        words = [*self.command_prefix, self.binary, "--config", self.config_path, *arguments]
        return [str(word) for word in words]

    def run(self, *arguments: object, expected_status: Optional[int] = 0) -> CommandResult:
        """Run pairstore with arguments. An expected_status of None accepts any exit status."""
        result = subprocess.run(
            self.make_command(*arguments),
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
        )
        if self.compression and "unknown member 'compression'" in result.stderr:
            # An older manager has refused the added option, and compresses no volume anyway.
            return dataclasses.replace(self, compression=None).run(
                *arguments, expected_status=expected_status)
        if expected_status not in (None, result.returncode):
            raise AssertionError(
                f"{' '.join(result.args)} exited with status {result.returncode}, expected "
                f"{expected_status}\n{result.stdout}{result.stderr}"
            )
        return result

    def run_json(self, *arguments: object) -> JsonObject:
        return dict(json.loads(self.run(*arguments, "--json").stdout))

    def run_dev(
        self, subcommand: str, *arguments: object, expected_status: Optional[int] = 0
    ) -> CommandResult:
        return self.run(
            "dev", subcommand, self.directory, *arguments, expected_status=expected_status
        )

    def start(
        self,
        *arguments: object,
        pool_size: str = "512M",
        journal_size: str = "32M",
        settings: Optional[Mapping[str, object]] = None,
    ) -> "Cluster":
        """Run `dev up` with sizes that suit a test, and by default without journal.sync.

        A setting of None keeps the program's default.
        """
        options = ["--pool-size", pool_size, "--journal-size", journal_size, *arguments]
        if self.base_port is not None:
            options += ["--base-port", self.base_port]
        default_settings: JsonObject = {"threads.mode": THREAD_MODE} if THREAD_MODE else {}
        # Release 0.1.0 lacks the setting.
        if not self.config_path.exists() and "0.1.0" not in self.run("--version").stdout:
            if not any(str(argument).startswith("journal.sync=") for argument in arguments):
                default_settings["journal.sync"] = "false"
        for key, value in {**default_settings, **(settings or {})}.items():
            if value is not None:
                options += ["--set", f"{key}={value}"]
        self.run_dev("up", *options)
        return self

    def stop(self) -> None:
        self.run_dev("down")

    def continue_without(self, controller: str) -> None:
        """Wait until a pool waits for an absent node, and let the partner of controller go on."""
        wait_until(lambda: any("can rule out a newer write" in pool["reason"]
                               for pool in self.get_pools()), "a pool waits for an absent node")
        assert "rolled back" not in self.run("takeover", controller, "--from-disk-log").stdout

    def create_volume(self, name: str, size: object = "64M", controller: str = "pair0-a",
                      options: Sequence[object] = ()) -> str:
        self.run("volume", "create", name, "--size", size, "--controller", controller, *options)
        return name

    def get_status(self) -> JsonObject:
        return self.run_json("status")

    def get_node(self, name: str) -> JsonObject:
        """Return the status of a controller or a shelf."""
        status = self.get_status()
        nodes: list[JsonObject] = status["controllers"] + status["shelves"]
        return next(node for node in nodes if node["name"] == name)

    def get_pools(self, home_owner: Optional[str] = None) -> list[JsonObject]:
        pools = self.get_status()["pools"]
        return [pool for pool in pools if home_owner in (None, pool["home_owner"])]

    def get_pool(self, name: str = POOL) -> JsonObject:
        return next(pool for pool in self.get_pools() if pool["name"] == name)

    def wait_for_pool(self, timeout: float = DEFAULT_TIMEOUT_SECONDS, **expected: object) -> None:
        """Wait until POOL has the expected status fields."""
        wait_until(lambda: expected.items() <= self.get_pool().items(),
                   f"{POOL} has {expected}", timeout)

    def wait_for_checkpoint(self, name: str = POOL) -> None:
        """Wait until the journal is empty, except for the padding that journal.sync leaves."""
        wait_until(lambda: int(self.get_pool(name)["journal_used_bytes"]) <= 4096,
                   f"the journal of {name} is checkpointed")

    def list_disks(self) -> list[JsonObject]:
        """Return an empty list while a pool does not answer."""
        result = self.run("disk", "list", "--json", expected_status=None)
        return list(json.loads(result.stdout)["disks"]) if result.returncode == 0 else []

    def wait_for_pools(
        self,
        home_owner: Optional[str] = None,
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
        **expected: object,
    ) -> list[JsonObject]:
        """Wait until every pool, or every pool of home_owner, has the expected status fields."""

        def get_matching_pools() -> Optional[list[JsonObject]]:
            pools = self.get_pools(home_owner)
            return pools if all(expected.items() <= pool.items() for pool in pools) else None

        description = f"the pools of {home_owner or 'the cluster'} have {expected}"
        return wait_until(get_matching_pools, description, timeout)

    def get_process_id(self, node: str) -> int:
        return int((self.directory / "run" / f"{node}.pid").read_text())

    def is_running(self, node: str) -> bool:
        try:
            return Path(f"/proc/{self.get_process_id(node)}/cmdline").read_bytes() != b""
        except (OSError, ValueError):
            return False

    def stop_node(self, node: str) -> None:
        """Send SIGTERM, as `systemctl stop` does, and wait for the exit."""
        os.kill(self.get_process_id(node), signal.SIGTERM)
        wait_until(lambda: not self.is_running(node), f"{node} exits", interval=0.01)

    def edit_config(self, pattern: str, replacement: str, count: int = 0) -> None:
        """Replace matches of the multi-line regular expression pattern in the cluster file."""
        text, match_count = re.subn(pattern, replacement, self.config_path.read_text(), count=count,
                                    flags=re.MULTILINE)
        assert match_count > 0, f"{self.config_path} has no match of {pattern}"
        temporary_path = self.config_path.with_suffix(".new")
        temporary_path.write_text(text)
        temporary_path.replace(self.config_path)

    def read_log(self, node: str) -> str:
        return (self.directory / "log" / f"{node}.log").read_text(errors="replace")

    def read_logs(self) -> dict[str, str]:
        """Return the log of each node, by node name."""
        paths = sorted(self.directory.glob("log/*.log"))
        return {path.stem: self.read_log(path.stem) for path in paths}
