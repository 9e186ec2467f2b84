"""The load of every fault test, and its verdict."""

import collections
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Iterable, NamedTuple

from harness.bench_process import BenchProcess
from harness.cluster import BUILD_DIRECTORY, CONTROLLERS, Cluster, JsonObject
from harness.waiting import wait_until

PAUSE_BUDGET_MS = 15_000
UNTIL_STOPPED = {"duration": "1h", "timeout": "120s", "threads": 1}
HOT_BLOCKS = {"hosts": 16, "queue_depth": 4, "rate": 2000, "read_fraction": 0.3, "size": "256K"}


class Operation(NamedTuple):
    is_write: bool
    home_owner: str  # Of the volume's pool.
    start_ns: int
    end_ns: int


class LongPauseError(AssertionError):
    """A request has waited for PAUSE_BUDGET_MS or longer."""


def check_report(report: JsonObject, is_service_promised: bool) -> None:
    assert report["error_count"] == 0 and report["mismatch_count"] == 0
    assert report["verified_block_count"] > 0
    assert all(volume["write_count"] > 0 for volume in report["volumes"])
    if is_service_promised and report["longest_pause_ms"] >= PAUSE_BUDGET_MS:
        raise LongPauseError(report["volumes"])


class RecordedLoad(BenchProcess):
    """Hosts that share a few blocks of one volume per controller, and record their history."""

    def __init__(self, cluster: Cluster, **options: object) -> None:
        # In the log directory, which is kept, as evidence. verify() deletes a correct history.
        self._history_path = Path(tempfile.mkdtemp(dir=cluster.directory / "log")) / "history"
        self._cluster = cluster
        self._background_loads: list[BenchProcess] = []
        super().__init__(cluster, **{**UNTIL_STOPPED, **HOT_BLOCKS, **options},
                         history=self._history_path)

    def add_background_load(self, **options: object) -> None:
        """Start a self-verifying load on other volumes, which ends and is judged with this one."""
        self._background_loads.append(BenchProcess(self._cluster, **{**UNTIL_STOPPED, **options}))

    def kill(self) -> None:
        for load in self._background_loads:
            load.kill()
        super().kill()

    def wait_for_writes(self, home_owners: Iterable[str] = CONTROLLERS, count: int = 100) -> None:
        """Wait until each of these controllers' home pools has acknowledged count new writes."""
        start_ns, offset = time.monotonic_ns(), self._history_path.stat().st_size
        remaining = collections.Counter({home_owner: count for home_owner in home_owners})

        def has_enough_writes() -> bool:
            nonlocal offset
            assert self.process.poll() is None, f"the load has ended: {self.read_log()}"
            operations, offset = self._read_operations(offset)
            remaining.subtract(operation.home_owner for operation in operations
                               if operation.is_write and operation.start_ns > start_ns)
            return max(remaining.values()) <= 0

        wait_until(has_enough_writes, f"the home pools of {list(remaining)} acknowledge writes")

    def assert_no_replies(self, home_owner: str, seconds: float = 3) -> None:
        """Assert that the pool answers nothing, and that its hosts wait instead of failing."""
        start_ns, offset = time.monotonic_ns(), self._history_path.stat().st_size
        time.sleep(seconds)
        assert self.process.poll() is None, f"the load has ended: {self.read_log()}"
        replies = [operation for operation in self._read_operations(offset)[0]
                   if operation.home_owner == home_owner and operation.end_ns > start_ns]
        assert not replies, f"the home pool of {home_owner} answered {len(replies)} requests"

    def verify(self, is_service_promised: bool = True) -> JsonObject:
        """Require that both pools serve. Then end the load and judge its history."""
        self.wait_for_writes()
        report = self.stop()
        self.check_history()
        check_report(report, is_service_promised)
        for load in self._background_loads:
            check_report(load.stop(), is_service_promised)
        return report

    def check_history(self) -> None:
        result = subprocess.run([BUILD_DIRECTORY / "check_history", self._history_path],
                                capture_output=True, text=True)
        assert result.returncode == 0, f"{self._history_path}: {result.stdout}{result.stderr}"
        self._history_path.unlink()

    def _read_operations(self, offset: int) -> tuple[list[Operation], int]:
        """Return the acknowledged operations in whole lines after offset, and the file's size."""
        with self._history_path.open() as history:
            history.seek(offset)
            rows = [line.split() for line in history.read().split("\n")[1:-1]]
            return [Operation(kind == "write", CONTROLLERS[int(volume)], int(start), int(end))
                    for kind, _, volume, *_, start, end in rows if end != "unknown"], history.tell()
