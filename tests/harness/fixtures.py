"""The pytest plugin: fixtures that clean up their processes, and node logs in failure reports."""

import contextlib
import re
import shutil
from pathlib import Path
from typing import Any, Callable, Generator, Iterator

import pytest

from harness.cluster import STALL_TOLERANT_SETTINGS, Cluster
from harness.gateway import Gateway
from harness.ports import reserve_ports

LOG_TAIL_LINE_COUNT = 60
# A takeover hides a controller's crash from the test, so the logs are checked too.
CRASH_PATTERN = re.compile(r"invariant violated|Sanitizer|runtime error:|terminate called")
CLUSTER_KEY = pytest.StashKey[Cluster]()
# For a parameter has_default_timeouts of a crash test. Under the default timeouts, a stall can make
# the mirror stale, after which only journal.sync lets the partner take over without an operator.
TIMEOUT_VARIANTS = [
    pytest.param(True, marks=pytest.mark.cluster_settings({"journal.sync": "true"}),
                 id="default_timeouts"),
    pytest.param(False, marks=pytest.mark.cluster_settings(STALL_TOLERANT_SETTINGS),
                 id="without_journal_sync"),
]


@contextlib.contextmanager
def manage_cluster(directory: Path, base_port: int) -> Iterator[Cluster]:
    """On exit, delete everything but the logs, and fail if a node has crashed."""
    with Cluster(directory, base_port) as cluster:
        cluster.directory.mkdir()
        yield cluster
    for path in cluster.directory.iterdir():
        if path.is_dir() and path.name != "log":
            shutil.rmtree(path)
    for node, log in cluster.read_logs().items():
        if match := CRASH_PATTERN.search(log):
            line_start = log.rfind("\n", 0, match.start()) + 1
            pytest.fail(f"{node} crashed:\n{log[line_start:][:8000]}", pytrace=False)


@pytest.fixture
def base_port() -> Iterator[int]:
    with reserve_ports() as port:
        yield port


@pytest.fixture
def unstarted_cluster(
    request: pytest.FixtureRequest, tmp_path: Path, base_port: int
) -> Iterator[Cluster]:
    """A cluster with its own directory and ports, for tests that pass options to start()."""
    with manage_cluster(tmp_path / "cluster", base_port) as cluster:
        request.node.stash[CLUSTER_KEY] = cluster
        yield cluster


@pytest.fixture
def second_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """Another unstarted cluster, for a second site."""
    with reserve_ports() as port, manage_cluster(tmp_path / "second", port) as cluster:
        yield cluster


@pytest.fixture
def cluster(request: pytest.FixtureRequest, unstarted_cluster: Cluster) -> Cluster:
    """One running pair, with the settings in the test's cluster_settings marker."""
    marker = request.node.get_closest_marker("cluster_settings")
    return unstarted_cluster.start(settings=marker.args[0] if marker else None)


@pytest.fixture
def start_gateway(unstarted_cluster: Cluster) -> Iterator[Callable[..., Gateway]]:
    """A function that attaches the given volumes of the test's cluster."""
    with contextlib.ExitStack() as stack:
        yield lambda *volumes: stack.enter_context(Gateway(unstarted_cluster, volumes))


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    report = (yield).get_result()
    if report.failed and CLUSTER_KEY in item.stash:
        for node, log in item.stash[CLUSTER_KEY].read_logs().items():
            tail = "\n".join(log.splitlines()[-LOG_TAIL_LINE_COUNT:])
            report.sections.append((f"log of {node}", tail))
