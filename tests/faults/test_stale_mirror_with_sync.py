"""The owner dies while its mirror is not in sync. With journal.sync, the partner takes over."""

import time

import pytest

from faults.isolated_pair import (
    EITHER_LOG, MIRROR_LOSS_DELAYS_SECONDS, OWNER, PARTNER, IsolatedPair)
from faults.recorded_load import RecordedLoad
from harness.network import Subnet


def verify_takeover(pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.kill_nodes(OWNER)
    pair.wait_for_owner(PARTNER)
    load.wait_for_writes()
    pair.return_pools_home()
    load.verify()


@pytest.mark.parametrize("delay_seconds", MIRROR_LOSS_DELAYS_SECONDS)
@EITHER_LOG
def test_crash_while_losing_the_mirror(
        pair: IsolatedPair, load: RecordedLoad, delay_seconds: float) -> None:
    pair.cut_link()
    time.sleep(delay_seconds)
    verify_takeover(pair, load)


@EITHER_LOG
def test_half_resynchronized_mirror(pair: IsolatedPair, load: RecordedLoad) -> None:
    # Heartbeats and handshakes pass, and journal records do not.
    pair.network.drop_packets([OWNER], [PARTNER], Subnet.LINK, condition="meta length > 1000")
    pair.cluster.wait_for_pools(OWNER, mirror_state="resyncing")
    load.wait_for_writes()
    verify_takeover(pair, load)


@EITHER_LOG
def test_partner_without_journal_or_checkpoint(pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.throttle_shelves("4K")
    load.wait_for_writes(count=1000)
    pair.kill_nodes(PARTNER)
    pair.get_journal_path(PARTNER).unlink()
    pair.cut_link()
    pair.start_nodes(PARTNER)
    load.wait_for_writes()
    pair.kill_nodes(OWNER)
    load.wait_for_writes()
    pair.throttle_shelves("0")
    load.verify()
