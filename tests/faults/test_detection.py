"""Each kind of single failure is noticed, and service continues within the budget."""

import time

import pytest

from faults.isolated_pair import (HOST, OTHER_HOST, OWNER, OWNER_WATCHDOG, PARTNER, SYNC_VARIANTS,
                                  IsolatedPair)
from faults.recorded_load import RecordedLoad
from harness.cluster import CONTROLLERS, SHELVES
from harness.network import Subnet
from harness.waiting import wait_until


def verify_takeover_and_giveback(pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.wait_for_owner(PARTNER)
    load.wait_for_writes()
    pair.return_pools_home()
    load.verify()


def test_crash(pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.kill_nodes(OWNER)
    verify_takeover_and_giveback(pair, load)


def test_crash_without_watchdog(pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.kill_nodes(OWNER_WATCHDOG)
    pair.kill_nodes(OWNER)
    verify_takeover_and_giveback(pair, load)


def test_hang_causes_takeover_and_then_reset(pair: IsolatedPair, load: RecordedLoad) -> None:
    hung_process_id = pair.cluster.get_process_id(OWNER)
    pair.pause_nodes(OWNER)
    pair.wait_for_owner(PARTNER)
    wait_until(lambda: pair.cluster.get_node(OWNER)["state"] == "up", "the watchdog resets it")
    assert pair.cluster.get_process_id(OWNER) != hung_process_id
    verify_takeover_and_giveback(pair, load)


def test_silent_node(pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.pause_nodes(OWNER_WATCHDOG, OWNER)
    load.wait_for_writes()
    pair.resume_nodes(OWNER_WATCHDOG, OWNER)
    verify_takeover_and_giveback(pair, load)


def test_idle_partner_answers_datagrams_without_a_request(pair: IsolatedPair) -> None:
    """Only the owner's link heartbeats fail, so only the owner starts to send datagrams."""
    time.sleep(12)  # The datagrams stop after 10 s.
    log_size = len(pair.cluster.read_logs()[OWNER])
    pair.network.drop_packets([OWNER], [PARTNER], Subnet.LINK, "tcp dport 7100")
    time.sleep(0.5)
    pair.network.heal()
    assert "have stopped for" not in pair.cluster.read_logs()[OWNER][log_size:]


def test_running_node_cut_off_from_every_network(pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.network.partition([OWNER], [PARTNER, HOST, *SHELVES])
    pair.cut_link()
    verify_takeover_and_giveback(pair, load)


@pytest.mark.parametrize("sources", [CONTROLLERS, (OWNER,)], ids=["both-ways", "one-way"])
@pytest.mark.parametrize("has_sync", SYNC_VARIANTS)
def test_link_failure_moves_no_pool(
        pair: IsolatedPair, load: RecordedLoad, sources: tuple[str, ...], has_sync: bool) -> None:
    pair.network.drop_packets(sources, CONTROLLERS, Subnet.LINK)
    pair.cluster.wait_for_pools(state="online", mirror_state="stale", takeover_possible=has_sync)
    load.wait_for_writes(count=2000)
    for pool in pair.cluster.get_pools():
        assert pool["current_owner"] == pool["home_owner"] and pool["mirror_state"] != "in_sync"
    pair.restore_redundancy()
    load.verify()


@pytest.mark.parametrize("unreachable", [SHELVES, SHELVES[:2], (HOST,)],
                         ids=["all-shelves", "two-shelves", "all-hosts"])
def test_cut_off_owner_hands_over(
        pair: IsolatedPair, load: RecordedLoad, unreachable: tuple[str, ...]) -> None:
    pair.network.partition([OWNER], unreachable)
    verify_takeover_and_giveback(pair, load)


def test_partner_relays_for_one_cut_off_host(pair: IsolatedPair, load: RecordedLoad) -> None:
    epoch = pair.get_pool()["epoch"]
    with RecordedLoad(pair.get_view(OTHER_HOST)) as relayed_load:
        relayed_load.wait_for_writes()
        pair.network.partition([OWNER], [OTHER_HOST])
        relayed_load.wait_for_writes(count=4000)
        assert pair.get_pool()["relay_count"] > 0
        pair.network.heal()
        wait_until(lambda: pair.get_pool()["relay_count"] == 0, "the hosts use the direct path")
        relayed_load.verify()
    assert pair.get_pool()["epoch"] == epoch
    load.verify()


@pytest.mark.parametrize("unreachable_nodes", [[OWNER], CONTROLLERS], ids=["owner", "both"])
def test_status_tells_an_unreachable_owner_from_a_dead_one(
        pair: IsolatedPair, unreachable_nodes: list[str]) -> None:
    view = pair.get_view(OTHER_HOST)
    pair.network.partition(unreachable_nodes, [OTHER_HOST])
    view.wait_for_pools(OWNER, state="online", current_owner=OWNER, owner_unreachable=True)
    wait_until(lambda: "does not answer this machine" in view.run("status").stdout)
    assert all(pool["degraded_bytes"] is None and pool["unprotected_bytes"] is None
               for pool in view.get_pools(OWNER))
    pair.kill_both_controllers()
    for pool in view.get_pools():
        assert (pool["state"], pool["owner_unreachable"]) == ("offline", False)


def test_frozen_watchdog_raises_no_alert(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    epoch = pair.get_pool()["epoch"]
    pair.pause_nodes(OWNER_WATCHDOG)
    time.sleep(2)
    pair.resume_nodes(OWNER_WATCHDOG)
    load.wait_for_writes(count=1000)
    assert pair.get_pool()["epoch"] == epoch
    load.verify()
