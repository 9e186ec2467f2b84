"""A takeover that would not help: the partner cannot read all data, or would hang too."""

import re
import time

import pytest

from faults.isolated_pair import OWNER, PARTNER, SYNC_VARIANTS, IsolatedPair
from faults.recorded_load import RecordedLoad
from harness.cluster import SHELVES
from harness.threads import stop_thread
from harness.waiting import wait_until

MIRROR_MODES = pytest.mark.parametrize("has_sync", SYNC_VARIANTS)


def block_different_shelves(pair: IsolatedPair, load: RecordedLoad) -> None:
    """Let OWNER write data without shelf 0, and keep PARTNER from shelf 1."""
    pair.network.partition([OWNER], [SHELVES[0]])
    pair.network.partition([PARTNER], [SHELVES[1]])
    load.add_background_load(size="128M", hosts=2, block_size="64K")
    wait_until(lambda: pair.get_pool()["degraded_bytes"], "the pool has degraded data")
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


def wait_for_redundant_owner(pair: IsolatedPair) -> str:
    pair.restore_redundancy()
    return str(pair.get_pool()["current_owner"])


def hang_owners(pair: IsolatedPair, hang_count: int, seconds: float) -> list[str]:
    """Stop the pool's event loop on each successive owner, and return those owners."""
    owners = []
    for _ in range(hang_count):
        owners.append(wait_for_redundant_owner(pair))
        with stop_thread(pair.cluster.get_process_id(owners[-1]), "loop0"):
            time.sleep(seconds)
    return owners


def list_delays(pair: IsolatedPair) -> list[str]:
    return re.findall(r"delays the takeover by (\d+) s", "".join(pair.cluster.read_logs().values()))


def test_repeated_hangs_stop_moving_the_pool(pair: IsolatedPair, load: RecordedLoad) -> None:
    owners = hang_owners(pair, hang_count=12, seconds=0.7)
    assert len(set(owners[:3])) == 2 and len(set(owners[-4:])) == 1, owners
    assert list_delays(pair)
    load.verify()


def test_longest_hang_delay_stays_within_the_budget(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    hang_owners(pair, hang_count=7, seconds=5)  # Each hang outlasts every delay but the longest.
    with stop_thread(pair.cluster.get_process_id(wait_for_redundant_owner(pair)), "loop0"):
        load.wait_for_writes()
    assert "8" in list_delays(pair)
    load.verify()


@pytest.mark.parametrize("suffixes", [[""], ["-watchdog", ""]], ids=["frozen", "silent"])
def test_frozen_or_silent_owner_is_never_waited_for(
        pair: IsolatedPair, load: RecordedLoad, suffixes: list[str]) -> None:
    hang_owners(pair, hang_count=4, seconds=0.7)  # Both controllers would now wait for a hang.
    for _ in range(8):  # A hang that the heartbeats detect before the watchdog adds no delay.
        if not list_delays(pair):
            hang_owners(pair, hang_count=1, seconds=0.7)
    pair.restore_redundancy()
    delays = list_delays(pair)
    for _ in range(4):
        owner = wait_for_redundant_owner(pair)
        nodes = [owner + suffix for suffix in suffixes]
        pair.pause_nodes(*nodes)
        pair.wait_for_owner(PARTNER if owner == OWNER else OWNER)
        pair.resume_nodes(*nodes)
    assert delays and list_delays(pair) == delays
    load.verify()
