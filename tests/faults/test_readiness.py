"""A takeover that would not help: the partner cannot read all data, or would hang too."""

import time

import pytest

from faults.isolated_pair import OWNER, PARTNER, SYNC_VARIANTS, IsolatedPair
from faults.recorded_load import RecordedLoad
from harness.cluster import SHELVES
from harness.waiting import wait_until

MIRROR_MODES = pytest.mark.parametrize("has_sync", SYNC_VARIANTS)


def block_different_shelves(pair: IsolatedPair, load: RecordedLoad) -> None:
    """Let OWNER write data without shelf 0, and keep PARTNER from shelf 1."""
    pair.network.partition([OWNER], [SHELVES[0]])
    pair.network.partition([PARTNER], [SHELVES[1]])
    load.add_background_load(size="128M", hosts=2, block_size="64K")
    wait_until(lambda: pair.get_pool()["degraded_bytes"] > 0, "the pool has degraded data")
    load.wait_for_writes(count=10_000)


@MIRROR_MODES
def test_status_predicts_a_takeover_with_different_shelves(
        pair: IsolatedPair, load: RecordedLoad, has_sync: bool) -> None:
    block_different_shelves(pair, load)
    refusal = pair.cluster.run("takeover", OWNER, "--timeout", "3s", expected_status=1)
    assert f"cannot reach every disk of {SHELVES[1]}" in refusal.stderr
    was_possible = pair.get_pool()["takeover_possible"]
    pair.kill_nodes(OWNER)

    def is_settled() -> bool:
        pool = pair.get_pool()
        return bool(pool["current_owner"] == PARTNER and pool["state"] == "online"
                    or f"cannot reach {SHELVES[1]}" in pool["reason"])

    wait_until(is_settled, "the partner serves the pool or says why it cannot")
    if pair.get_pool()["state"] == "offline":
        assert not was_possible
        pair.start_nodes(OWNER)
    load.verify(is_service_promised=False)


@MIRROR_MODES
def test_partner_that_lacks_data_leaves_the_pool_to_its_owner(
        pair: IsolatedPair, load: RecordedLoad, has_sync: bool) -> None:
    pair.cluster.run("takeover", PARTNER)
    pair.network.partition([PARTNER], [SHELVES[1]])
    pair.kill_nodes(SHELVES[0])
    (pair.cluster.directory / SHELVES[0] / f"{OWNER}-pool0-data0.disk").write_bytes(b"x" * 8192)
    pair.start_nodes(SHELVES[0])
    wait_until(lambda: f"cannot reach {SHELVES[1]}" in pair.get_pool()["takeover_obstacle"],
               "status shows the obstacle")
    assert not pair.get_pool()["takeover_possible"]

    pair.kill_nodes(OWNER)
    load.assert_no_replies(OWNER)
    assert pair.get_pool()["current_owner"] == OWNER
    pair.start_nodes(OWNER)
    pair.wait_for_owner(OWNER)
    load.wait_for_writes([OWNER])
    pair.network.heal()
    load.verify(is_service_promised=False)


def test_repeated_hangs_stop_moving_the_pool(pair: IsolatedPair, load: RecordedLoad) -> None:
    owners = []
    for _ in range(12):
        pair.restore_redundancy()
        owners.append(pair.get_pool()["current_owner"])
        pair.pause_nodes(owners[-1])
        time.sleep(0.7)
        pair.resume_nodes(owners[-1])
    assert len(set(owners[:3])) == 2 and len(set(owners[-4:])) == 1, owners
    load.verify()


def test_silent_owner_after_repeated_hangs_is_replaced_within_the_budget(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    # Hangs of 5 s outlast each delay but the longest.
    for _ in range(7):
        pair.restore_redundancy()
        owner = pair.get_pool()["current_owner"]
        pair.pause_nodes(owner)
        time.sleep(5)
        pair.resume_nodes(owner)
    pair.restore_redundancy()
    owner = pair.get_pool()["current_owner"]
    pair.pause_nodes(f"{owner}-watchdog", owner)
    load.verify()
