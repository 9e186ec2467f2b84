"""Shared set-up for the NVMe/TCP reproductions: a private network namespace and a local cluster."""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import Callable, Iterator, Mapping, Optional

from harness.cluster import Cluster
from harness.guest import Guest

BINARY = Path(os.environ.get("PAIRSTORE_BINARY", "build/pairstore")).resolve()
IS_CONTROL = "--control" in sys.argv
NAMESPACE_VARIABLE = "NVME_SUPPORT_IN_NAMESPACE"
Verdict = tuple[bool, str]  # Whether the bug shows, and the last line of the output.


def run_case(case: Callable[[Path], Verdict]) -> None:
    """Call case with a temporary directory in a new network namespace, and exit with 0, 1 or 2."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        with tempfile.TemporaryDirectory(prefix="nvme-case-") as directory:
            has_bug, summary = case(Path(directory))
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {str(error).splitlines()[0] if str(error) else repr(error)}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {summary}")
    sys.exit(1 if has_bug else 0)


def make_cluster(directory: Path) -> Cluster:
    (directory / "cluster").mkdir()
    return Cluster(directory / "cluster", binary=BINARY)


@contextlib.contextmanager
def start_cluster(
    directory: Path, settings: Optional[Mapping[str, object]] = None, **options: str
) -> Iterator[Cluster]:
    with make_cluster(directory) as cluster:
        cluster.start(settings={"journal.sync": "true", **(settings or {})}, **options)
        cluster.wait_for_pools(takeover_possible=True)
        yield cluster


def start_write_loop(guest: Guest, device: str) -> None:
    """Write device ten times a second, and record the guest's uptime after each write."""
    guest.run(
        f"""(while dd if=/dev/zero of={device} bs=4k count=1 oflag=direct 2>/run/dd.log; do
                     cut -d ' ' -f 1 /proc/uptime; sleep 0.1
                   done; touch /run/write-failed) >/run/times &"""
    )


def measure_longest_pause(guest: Guest, timeout_seconds: float) -> float:
    """Wait for two further writes, and return the longest pause. A failed write is infinite."""

    def read_times() -> list[float]:
        return [
            float(word)
            for word in guest.run("cat /run/times; cut -d ' ' -f 1 /proc/uptime").split()
        ]

    expected_count = len(read_times()) + 2
    deadline = time.monotonic() + timeout_seconds
    while len(times := read_times()) < expected_count and time.monotonic() < deadline:
        if message := guest.run("[ ! -e /run/write-failed ] || cat /run/dd.log"):
            print(message, end="")
            return float("inf")
        time.sleep(0.5)
    return max(end - start for start, end in zip(times, times[1:]))
