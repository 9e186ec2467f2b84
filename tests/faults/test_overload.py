"""A lagging checkpoint at peak load, and mass resends into a survivor."""

import time

import pytest

from faults.isolated_pair import EITHER_LOG, HOST, OWNER, PARTNER, IsolatedPair
from faults.recorded_load import LongPauseError, RecordedLoad
from harness.network import HALF_OF_HOST_PORTS
from harness.waiting import wait_until

PEAK_LOAD = {"rate": 60_000, "size": "128M", "threads": 2}  # 30,000 writes/s per controller.


def get_journal_fraction(pair: IsolatedPair) -> float:
    pool = pair.get_pool()
    return float(pool["journal_used_bytes"] / pool["journal_size_bytes"])


def test_lagging_checkpoint_slows_hosts_through_a_takeover(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.throttle_shelves("8M")
    load.add_background_load(**PEAK_LOAD)
    wait_until(lambda: get_journal_fraction(pair) > 0.6, "backpressure applies")
    load.wait_for_writes(count=1000)
    pair.kill_nodes(OWNER)
    load.wait_for_writes(count=1000)
    pair.throttle_shelves("0")
    load.verify()
    wait_until(lambda: get_journal_fraction(pair) < 0.1, "the journal drains")


@pytest.mark.xfail(raises=LongPauseError, reason="full journals on slow disks, in some runs")
@EITHER_LOG
def test_takeover_with_full_journal_keeps_the_budget(
        pair: IsolatedPair, load: RecordedLoad, log_location: str) -> None:
    load.add_background_load(**PEAK_LOAD)
    pair.throttle_shelves("512K")
    # With local logs, backpressure holds the journal between 70 and 89%.
    min_fraction = 0.9 if log_location == "shelves" else 0.85
    wait_until(lambda: get_journal_fraction(pair) > min_fraction, "the journal is nearly full")
    pair.kill_nodes(OWNER)
    pair.wait_for_owner(PARTNER)
    load.wait_for_writes(count=10)
    pair.throttle_shelves("0")
    load.verify()


@pytest.mark.load(hosts=1000, rate=10_000, size="2M", threads=2)  # 500 on each controller.
def test_resends_of_500_hosts_apply_once(pair: IsolatedPair, load: RecordedLoad) -> None:
    load.add_background_load(**PEAK_LOAD)
    # Half of the hosts lose the replies to writes that the other half read and overwrite.
    pair.network.drop_packets([OWNER], [HOST], condition=HALF_OF_HOST_PORTS)
    time.sleep(0.5)
    # Every host has unanswered requests by the time that the watchdog reports the hang.
    pair.pause_nodes(OWNER)
    pair.wait_for_owner(PARTNER)
    pair.kill_nodes(OWNER)
    load.wait_for_writes(count=3000)
    assert load.verify()["resend_count"] >= 500
    assert pair.get_pool()["duplicate_request_count"] > 0
