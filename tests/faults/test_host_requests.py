"""Delayed, abandoned, stalled and oddly sized requests."""

import time

import pytest

from faults.isolated_pair import HOST, OTHER_HOST, OWNER, IsolatedPair
from faults.recorded_load import RecordedLoad
from harness.bench_process import BenchProcess
from harness.cluster import CONTROLLERS, SHELVES
from harness.gateway import Gateway
from harness.waiting import wait_until
from harness.writer import VerifyingWriter

MAX_SESSION_COUNT = 64
MAX_TRANSFER_SIZE = 256 * 1024


def test_writes_delayed_across_takeover_and_giveback_are_not_applied(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    for _ in range(3):
        # TCP delivers these requests after the heal, when their resends are long overwritten.
        pair.network.drop_packets([HOST], [OWNER])
        time.sleep(0.1)
        pair.cluster.run("takeover", OWNER)
        load.wait_for_writes()
        pair.cluster.run("giveback", OWNER)
        pair.network.heal()
        load.wait_for_writes(count=1000)
    assert load.verify()["resend_count"] > 0


@pytest.mark.settings(f"session.max_count = {MAX_SESSION_COUNT}", 'session.expiry = "10s"')
def test_duplicate_table_is_bounded_as_clients_come_and_go(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    live_count = pair.get_pool()["session_count"]
    for _ in range(8):
        BenchProcess(pair.get_view(OTHER_HOST), hosts=40, rate=100, size="1M").kill()
        assert live_count < pair.get_pool()["session_count"] <= MAX_SESSION_COUNT
        load.wait_for_writes()
    pair.kill_nodes(OWNER)
    wait_until(lambda: pair.get_pool()["session_count"] == live_count, "dead sessions expire")
    load.verify()


@pytest.mark.parametrize("nodes", [CONTROLLERS, SHELVES, CONTROLLERS + SHELVES],
                         ids=["controllers", "shelves", "everything"])
def test_short_outage_reaches_an_nbd_client_as_a_delay(
        pair: IsolatedPair, load: RecordedLoad, nodes: tuple[str, ...]) -> None:
    volume = pair.cluster.create_volume("database")
    with Gateway(pair.get_view(HOST), [volume]) as gateway:
        writer = VerifyingWriter(gateway.connect(volume))
        writer.start_load()
        writer.wait_for_progress()
        pair.kill_nodes(*nodes)
        time.sleep(3)
        pair.start_nodes(*nodes)
        writer.wait_for_progress()
        writer.verify_contents()
    load.verify(is_service_promised=False)


def test_requests_around_buffer_limits_survive_a_takeover(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    for limit in (4096, MAX_TRANSFER_SIZE, 2 * MAX_TRANSFER_SIZE):
        for block_size in (limit - 512, limit + 512):
            load.add_background_load(block_size=block_size, size="8M", rate=40, read_fraction=0.3)
    load.wait_for_writes(count=1000)
    pair.kill_nodes(OWNER)
    load.wait_for_writes(count=1000)
    load.verify()
