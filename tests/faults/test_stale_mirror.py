"""The pair link drops, writes continue, and then the owner dies. journal.sync is off."""

import time

import pytest

from faults.isolated_pair import HOST, MIRROR_LOSS_DELAYS_SECONDS, OWNER, PARTNER, IsolatedPair
from faults.recorded_load import RecordedLoad
from harness.network import Subnet
from harness.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.without_journal_sync


def write_without_mirror(pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.cut_link()
    pair.cluster.wait_for_pools(state="online", mirror_state="stale")
    load.wait_for_writes()


def assert_stays_offline(pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.cluster.wait_for_pools(OWNER, state="offline")
    load.assert_no_replies(OWNER)
    pool = pair.get_pool()
    assert pool["state"] == "offline" and pool["current_owner"] == OWNER and pool["reason"]


def create_disk_log_gap(pair: IsolatedPair, load: RecordedLoad) -> None:
    """Leave acknowledged writes that are only in the journal of OWNER, which is dead."""
    pair.cluster.run("takeover", PARTNER)
    pair.throttle_shelves("4K")
    load.wait_for_writes(count=1000)
    pair.kill_nodes(PARTNER)
    pair.get_journal_path(PARTNER).unlink()
    load.wait_for_writes()
    pair.kill_nodes(OWNER)
    pair.throttle_shelves("0")
    pair.start_nodes(PARTNER)
    assert_stays_offline(pair, load)


def test_pool_is_offline_until_its_owner_returns(pair: IsolatedPair, load: RecordedLoad) -> None:
    write_without_mirror(pair, load)
    pair.kill_nodes(OWNER)
    assert_stays_offline(pair, load)
    assert "--from-disk-log" in pair.cluster.run("takeover", OWNER, expected_status=1).stderr
    load.wait_for_writes([PARTNER])
    pair.start_nodes(OWNER)
    load.verify(is_service_promised=False)


def test_forced_takeover_is_lossless_and_old_owner_rejoins(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    write_without_mirror(pair, load)
    pair.kill_nodes(OWNER)
    pair.cluster.run("takeover", OWNER, "--from-disk-log")
    load.wait_for_writes()
    pair.return_pools_home()
    load.verify(is_service_promised=False)


@pytest.mark.settings('takeover.on_stale_mirror = "recover"')
def test_recover_setting_takes_over_from_the_disk_log(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    write_without_mirror(pair, load)
    pair.kill_nodes(OWNER)
    load.verify()


def test_disk_log_with_gap_is_refused(pair: IsolatedPair, load: RecordedLoad) -> None:
    create_disk_log_gap(pair, load)
    refusal = pair.cluster.run("takeover", OWNER, "--from-disk-log", expected_status=1)
    assert "--accept-data-loss" in refusal.stderr
    assert pair.get_pool()["state"] == "offline"
    pair.start_nodes(OWNER)
    load.verify(is_service_promised=False)


def test_accepted_data_loss_fails_old_hosts_and_old_journal_is_not_replayed(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    create_disk_log_gap(pair, load)
    pair.cluster.run("takeover", OWNER, "--from-disk-log", "--accept-data-loss")
    assert load.process.wait(DEFAULT_TIMEOUT_SECONDS) == 1
    assert load.stop(expected_status=1)["mismatch_count"] == 0
    load.check_history()
    with RecordedLoad(pair.get_view(HOST)) as new_load:
        new_load.wait_for_writes()
        pair.return_pools_home()
        new_load.verify()


@pytest.mark.parametrize("delay_seconds", MIRROR_LOSS_DELAYS_SECONDS)
def test_crash_while_losing_the_mirror(
        pair: IsolatedPair, load: RecordedLoad, delay_seconds: float) -> None:
    pair.cut_link()
    time.sleep(delay_seconds)
    pair.kill_nodes(OWNER)
    load.wait_for_writes([PARTNER], count=1000)  # The partner takes over now if it ever does.
    pair.restore_redundancy()
    load.verify(is_service_promised=False)


def test_half_resynchronized_mirror_is_not_current(pair: IsolatedPair, load: RecordedLoad) -> None:
    # Heartbeats and handshakes pass, and journal records do not.
    pair.network.drop_packets([OWNER], [PARTNER], Subnet.LINK, condition="meta length > 1000")
    pair.cluster.wait_for_pools(OWNER, mirror_state="resyncing")
    load.wait_for_writes()
    pair.kill_nodes(OWNER)
    assert_stays_offline(pair, load)
    pair.cluster.run("takeover", OWNER, "--from-disk-log")
    load.verify(is_service_promised=False)


@pytest.mark.parametrize("mirror_states", [("resyncing", "in_sync"), ("in_sync",)],
                         ids=["start", "end"])
def test_crash_during_resync(
        pair: IsolatedPair, load: RecordedLoad, mirror_states: tuple[str, ...]) -> None:
    write_without_mirror(pair, load)
    pair.network.heal()
    wait_until(lambda: pair.get_pool()["mirror_state"] in mirror_states,
               f"the mirror is one of {mirror_states}", interval=0)
    pair.kill_nodes(OWNER)
    if "resyncing" in mirror_states:
        load.wait_for_writes([PARTNER], count=1000)
        pair.start_nodes(OWNER)
    load.verify(is_service_promised="resyncing" not in mirror_states)
