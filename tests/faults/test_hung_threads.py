"""One thread of the owner stops, while the event loop of its pool keeps running."""

import pytest

from faults.isolated_pair import OWNER, PARTNER, IsolatedPair
from faults.recorded_load import RecordedLoad
from harness.threads import stop_thread


# The long peer timeout leaves the watchdog's alert as the only cause of a takeover.
@pytest.mark.settings("giveback.automatic = false", 'detection.peer_timeout = "10m"')
@pytest.mark.forced_threads
@pytest.mark.parametrize("thread_name", ["frontend", "acceptor", "encoder", "log", "mirror"])
def test_hung_thread_causes_a_takeover(
        pair: IsolatedPair, load: RecordedLoad, thread_name: str) -> None:
    with stop_thread(pair.cluster.get_process_id(OWNER), thread_name):
        pair.wait_for_owner(PARTNER)
        load.wait_for_writes()
    pair.return_pools_home()
    load.verify()
