import contextlib
from typing import Iterator, Optional

import pytest

from faults.isolated_pair import (HOST, JOURNAL_SIZE, LOCAL_LOG_TIMEOUT_SECONDS, MACHINES,
                                  IsolatedPair)
from faults.recorded_load import RecordedLoad
from harness.cluster import THREAD_MODE, Cluster
from harness.network import Network


@pytest.fixture
def log_location() -> Optional[str]:
    """SHELF_LOG, LOCAL_LOGS and EITHER_LOG replace this value."""
    return None


@pytest.fixture
def pair(request: pytest.FixtureRequest, unstarted_cluster: Cluster,
         log_location: Optional[str]) -> Iterator[IsolatedPair]:
    """A redundant pair. Without a settings marker, pools return home only on request."""
    marker = request.node.get_closest_marker("settings")
    settings = list(marker.args) if marker else ["giveback.automatic = false"]
    if request.node.get_closest_marker("without_journal_sync"):
        settings.append("journal.sync = false")
    if request.node.get_closest_marker("without_speed_comparison"):
        settings.append("detection.compare_speed = false")
    if log_location == "shelves":
        settings.append('journal.log = "shelves"')
    thread_mode = "always" if request.node.get_closest_marker("forced_threads") else THREAD_MODE
    if thread_mode:
        settings.append(f'threads.mode = "{thread_mode}"')
    is_preallocated = request.node.get_closest_marker("preallocated") is not None
    size_marker = request.node.get_closest_marker("journal_size")
    with contextlib.closing(Network(MACHINES)) as network, unstarted_cluster:
        isolated_pair = IsolatedPair(unstarted_cluster, network, settings, is_preallocated,
                                     size_marker.args[0] if size_marker else JOURNAL_SIZE)
        isolated_pair.create_pools()
        isolated_pair.return_pools_home()
        if log_location:
            isolated_pair.cluster.wait_for_pools(log_location=log_location,
                                                 timeout=LOCAL_LOG_TIMEOUT_SECONDS)
        yield isolated_pair


@pytest.fixture
def load(request: pytest.FixtureRequest, pair: IsolatedPair) -> Iterator[RecordedLoad]:
    """Recorded load on hot blocks, and verified load on cold blocks that only the store holds."""
    marker = request.node.get_closest_marker("load")
    with RecordedLoad(pair.get_view(HOST), **(marker.kwargs if marker else {})) as recorded_load:
        recorded_load.add_background_load(size="16M", hosts=2, rate=500, read_fraction=0.5)
        recorded_load.wait_for_writes()
        yield recorded_load
