"""The pytest plugin that gives parallel workers one queue, with the longest tests first."""

import collections
import math
import re
import zlib
from pathlib import Path
from typing import Any, Optional

import pytest
from xdist.scheduler import LoadScheduling

from harness.cluster import REPOSITORY_ROOT

DURATIONS_PATH = REPOSITORY_ROOT / "tests" / "durations.txt"
# A test that the file lacks could be long, so it starts before the short ones.
DEFAULT_DURATION_SECONDS = 30
# A worker starts a test only once it knows the next one.
ASSIGNED_TEST_COUNT = 2
GUEST_PATTERN = re.compile("/test_linux_|/databases/")

_durations: dict[str, float] = collections.defaultdict(float)


class QueueScheduling(LoadScheduling):  # type: ignore[misc]
    """Assigns one test at a time, where LoadScheduling assigns dozens of consecutive ones."""

    def schedule(self) -> None:
        super().schedule()
        for node in reversed(self.nodes):
            self.check_schedule(node)

    def _send_tests(self, node: Any, _test_count: int) -> None:
        if len(self.node2pending[node]) >= ASSIGNED_TEST_COUNT or not self.pending:
            return
        # The longest tests emulate guests, and on all workers at once they would use every core.
        if self.nodes.index(node) % 2 == 1:
            position = next((position for position, index in enumerate(self.pending)
                             if not GUEST_PATTERN.search(self.collection[index])), 0)
            self.pending.insert(0, self.pending.pop(position))
        super()._send_tests(node, 1)


def get_duration_key(test_id: str) -> str:
    """Return the name of a reproducer, or of a test function without its parameters."""
    function_id, _, parameters = test_id.removeprefix("tests/").partition("[")
    return parameters[:-1] if function_id.endswith("::test_script") else function_id


def read_durations(path: Path) -> dict[str, int]:
    return {key: int(seconds) for key, seconds in map(str.split, path.read_text().splitlines())}


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--write-durations", type=Path, metavar="PATH",
                     help="write the durations of this run in the format of tests/durations.txt")


def pytest_xdist_make_scheduler(config: pytest.Config, log: Any) -> QueueScheduling:
    return QueueScheduling(config, log)


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if hasattr(config, "workerinput"):
        durations = read_durations(DURATIONS_PATH)
        items.sort(key=lambda item: (
            -durations.get(get_duration_key(item.nodeid), DEFAULT_DURATION_SECONDS),
            zlib.crc32(item.nodeid.encode())))


def pytest_runtest_logreport(report: pytest.TestReport) -> None:
    _durations[report.nodeid] += report.duration


def pytest_report_teststatus(report: pytest.TestReport) -> Optional[tuple[str, str, str]]:
    """Name a failed test in the progress output, because its report comes minutes later."""
    if report.failed and report.when == "call":
        return "failed", f"F\n({report.nodeid})\n", "FAILED"
    return None


def pytest_terminal_summary(config: pytest.Config) -> None:
    if (path := config.getoption("--write-durations")) and not hasattr(config, "workerinput"):
        longest = {get_duration_key(test_id): math.ceil(seconds)
                   for test_id, seconds in sorted(_durations.items(), key=lambda item: item[1])}
        path.write_text("".join(f"{key} {seconds}\n" for key, seconds in sorted(longest.items())))
