"""The entry point and the clusters of the scripts in tests/reproducers. See its README.md."""

import contextlib
import os
import runpy
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path
from typing import Any, Callable, Iterator, Mapping, Optional

from harness.cluster import BINARY, Cluster

IS_CONTROL = "--control" in sys.argv
PAUSE_LIMIT_SECONDS = 15
NAMESPACE_VARIABLE = "PAIRSTORE_SCRIPT_NAMESPACE"

Settings = Optional[Mapping[str, object]]
# Whether the bug shows, and the last line of the output.
Verdict = tuple[bool, str]


class SetupError(AssertionError):
    """The script could not create the state that its case needs."""


def report_result(result: Verdict | int) -> int:
    """Print a Verdict, and return the exit status."""
    if isinstance(result, tuple):
        print(f"{'BUG' if result[0] else 'OK'}: {result[1]}")
        return int(bool(result[0]))
    return int(result)


def run_script(run_case: Callable[[], Verdict | int], attempt_count: int = 1) -> None:
    """Call run_case in new network and mount namespaces, and exit with 0, 1 or 2.

    run_case returns a Verdict, or prints its own and returns the exit status. A case whose trigger
    can miss its window is repeated up to attempt_count times, until the bug shows.
    """
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-u", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        for _ in range(attempt_count):
            exit_status = report_result(run_case())
            if exit_status or IS_CONTROL:
                break
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {(str(error) or repr(error)).splitlines()[0]}")
        os._exit(2)
    os._exit(exit_status)  # A thread can still be blocked in a request.


def run_scenario(scenario: Callable[[contextlib.ExitStack, Path], Verdict | int]) -> None:
    """Call run_script() for a scenario that takes an ExitStack and a temporary directory."""
    def run_case() -> Verdict | int:
        with make_directory() as directory, contextlib.ExitStack() as stack:
            result = scenario(stack, directory)
        return result

    run_script(run_case)


def run_variant(module_name: str, trigger_option: str, *common_options: str) -> None:
    """Run the sibling script module_name with trigger_option, which --control leaves out."""
    # The script has its own --control, and executes sys.argv again in a network namespace.
    sys.argv[:] = ["--no-trigger" if word == "--control" else word for word in sys.argv]
    sys.argv += common_options
    if "--no-trigger" not in sys.argv:
        sys.argv.append(trigger_option)
    del sys.modules[__name__]  # IS_CONTROL depends on sys.argv.
    runpy.run_module(module_name, run_name="__main__")


@contextlib.contextmanager
def make_directory(parent_directory: Optional[str] = None) -> Iterator[Path]:
    """Yield a temporary directory. Its node logs are copied to PAIRSTORE_LOG_DIRECTORY, if set."""
    directory = Path(tempfile.mkdtemp(prefix="ps-", dir=parent_directory))
    try:
        yield directory
    finally:
        if destination := os.environ.get("PAIRSTORE_LOG_DIRECTORY"):
            for log_directory in (*directory.glob("log"), *directory.glob("cluster/log")):
                shutil.copytree(log_directory, destination, dirs_exist_ok=True)
        shutil.rmtree(directory, ignore_errors=True)


@contextlib.contextmanager
def make_cluster(directory: Optional[Path] = None, binary: Path = BINARY) -> Iterator[Cluster]:
    """Yield an unstarted cluster below directory, by default a temporary one."""
    with contextlib.nullcontext(directory) if directory else make_directory() as parent_directory:
        (parent_directory / "cluster").mkdir()
        with Cluster(parent_directory / "cluster", binary=binary) as cluster:
            yield cluster


def start_with_sync(cluster: Cluster, *arguments: object, pair_count: int = 1,
                    pool_size: str = "256M", journal_size: str = "16M",
                    settings: Settings = None) -> Cluster:
    """Start cluster, by default with journal.sync, and wait until a takeover is possible."""
    if pair_count != 1:
        arguments += ("--pairs", pair_count)
    cluster.start(*arguments, pool_size=pool_size, journal_size=journal_size,
                  settings={"journal.sync": "true", **(settings or {})})
    cluster.wait_for_pools(takeover_possible=True)
    return cluster


@contextlib.contextmanager
def start_cluster(*arguments: object, directory: Optional[Path] = None, binary: Path = BINARY,
                  **options: Any) -> Iterator[Cluster]:
    """Yield a running cluster. arguments and options are those of start_with_sync()."""
    with make_cluster(directory, binary) as cluster:
        yield start_with_sync(cluster, *arguments, **options)


def enter_cluster(stack: contextlib.ExitStack, directory: Path, *arguments: object,
                  **options: Any) -> Cluster:
    """Return the cluster of start_cluster(), which stack stops."""
    return stack.enter_context(start_cluster(*arguments, directory=directory, **options))


def start_manual_cluster(settings: Settings = None, pool_size: str = "128M", **options: Any
                         ) -> contextlib.AbstractContextManager[Cluster]:
    """Call start_cluster() for a cluster without automatic giveback."""
    return start_cluster(pool_size=pool_size,
                         settings={"giveback.automatic": "false", **(settings or {})}, **options)
