import dataclasses
import json
import os
import subprocess
from pathlib import Path
from typing import Any, Mapping, Optional, Sequence

from harness.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("PAIRSTORE_BUILD_DIR", REPOSITORY_ROOT / "build")).resolve()
COMMAND_TIMEOUT_SECONDS = 300

CONTROLLERS = ("pair0-a", "pair0-b")
SHELVES = ("pair0-shelf0", "pair0-shelf1", "pair0-shelf2")
WATCHDOGS = ("pair0-a-watchdog", "pair0-b-watchdog")
PAIR_NODES = (*WATCHDOGS, *CONTROLLERS, *SHELVES)
# On an overloaded machine a controller can stall for long enough to lose its pools or its mirror.
# Longer timeouts keep such a second fault out of a test of crashes.
STALL_TOLERANT_SETTINGS = {"watchdog.hang_timeout": "5s", "detection.peer_timeout": "5s"}
# For every cluster of the test run, unless its test chooses a mode.
THREAD_MODE = os.environ.get("PAIRSTORE_THREAD_MODE")

CommandResult = subprocess.CompletedProcess[str]
JsonObject = dict[str, Any]


@dataclasses.dataclass
class Cluster:
    """The local cluster in directory. As a context manager, it stops all nodes on exit."""

    directory: Path
    base_port: Optional[int] = None
    binary: Path = BUILD_DIRECTORY / "pairstore"
    command_prefix: Sequence[str] = ()
    host_file: Optional[Path] = None

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *exception_info: object) -> None:
        if (self.directory / "run").exists():
            self.stop()

    @property
    def config_path(self) -> Path:
        return self.host_file or self.directory / "cluster.toml"

    def with_prefix(self, command_prefix: Sequence[str]) -> "Cluster":
        """Return a view that runs every command under command_prefix, such as nsenter."""
        return dataclasses.replace(self, command_prefix=command_prefix)

    def make_command(self, *arguments: object) -> list[str]:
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
        """Run `dev up` with sizes that suit a test, and by default without journal.sync."""
        options = ["--pool-size", pool_size, "--journal-size", journal_size, *arguments]
        # Release 0.1.0 lacks the setting.
        if not self.config_path.exists() and "0.1.0" not in self.run("--version").stdout:
            options = ["--set", "journal.sync=false", *options]
        if self.base_port is not None:
            options += ["--base-port", self.base_port]
        default_settings: JsonObject = {"threads.mode": THREAD_MODE} if THREAD_MODE else {}
        for key, value in {**default_settings, **(settings or {})}.items():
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

    def create_volume(self, name: str, size: str = "64M", controller: str = "pair0-a") -> str:
        self.run("volume", "create", name, "--size", size, "--controller", controller)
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

    def read_logs(self) -> dict[str, str]:
        """Return the log of each node, by node name."""
        paths = sorted(self.directory.glob("log/*.log"))
        return {path.stem: path.read_text(errors="replace") for path in paths}
