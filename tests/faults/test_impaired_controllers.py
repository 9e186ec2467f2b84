"""A controller with a lossy or capped network is bypassed, named, and used again afterwards."""

import os
import signal
import time

import pytest

from faults.isolated_pair import HOST, OTHER_HOST, OWNER, PARTNER, SYNC_VARIANTS, IsolatedPair
from faults.recorded_load import UNTIL_STOPPED, RecordedLoad
from harness.bench_process import BenchProcess
from harness.cluster import CONTROLLERS, SHELVES
from harness.network import Subnet
from harness.waiting import wait_until

pytestmark = pytest.mark.settings('giveback.stable_period = "1s"')

# nftables matches for the packets to drop.
LOSS = "numgen random mod 100 < 20"
CAP = "limit rate over 500 kbytes/second"
LARGE_MTU = 60_000
ALL_PEERS = (HOST, *SHELVES, *CONTROLLERS)


def impair_paths(pair: IsolatedPair, controller: str, peers: tuple[str, ...], match: str) -> None:
    for subnet in Subnet:
        pair.network.drop_packets([controller], peers, subnet, match)
        pair.network.drop_packets(peers, [controller], subnet, match)


def wait_for_impairment(pair: IsolatedPair, controller: str, text: str) -> None:
    wait_until(lambda: text in pair.cluster.get_node(controller)["network_impairment"],
               f"status names {controller}")


def verify_return(pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.network.heal()
    pair.cluster.wait_for_pools(OWNER, current_owner=OWNER, mirror_state="in_sync")
    load.verify()


@pytest.mark.parametrize("has_sync", SYNC_VARIANTS)
def test_pool_leaves_a_lossy_owner(pair: IsolatedPair, load: RecordedLoad, has_sync: bool) -> None:
    impair_paths(pair, OWNER, ALL_PEERS, LOSS)
    pair.wait_for_owner(PARTNER)
    wait_for_impairment(pair, OWNER, "shelves")
    pair.cluster.wait_for_pools(current_owner=PARTNER, mirror_state="stale")
    load.wait_for_writes(count=2000)
    verify_return(pair, load)


@pytest.mark.parametrize(
    "peers, match, text",
    [((HOST,), LOSS, "hosts"), (SHELVES, CAP, "shelves"), ((HOST,), CAP, "hosts")],
    ids=["loss-to-hosts", "cap-to-shelves", "cap-to-hosts"])
def test_pool_leaves_an_owner_with_some_bad_paths(
        pair: IsolatedPair, load: RecordedLoad, peers: tuple[str, ...], match: str,
        text: str) -> None:
    impair_paths(pair, OWNER, peers, match)
    pair.wait_for_owner(PARTNER)
    wait_for_impairment(pair, OWNER, text)
    verify_return(pair, load)


def start_heavy_load(pair: IsolatedPair, load: RecordedLoad) -> None:
    """With these hosts and frames, over 15 MiB/s pass even a lossy path."""
    pair.network.set_mtu(LARGE_MTU)
    load.add_background_load(size="32M", hosts=64, queue_depth=4, block_size="64K",
                             read_fraction=0.5, rate=2000)
    load.wait_for_writes(count=2000)


@pytest.mark.parametrize("direction", ["sent", "received"])
@pytest.mark.parametrize("reason", [
    pytest.param("its ", marks=pytest.mark.without_speed_comparison, id="paths"),
    pytest.param("", id="paths-or-speed")])
def test_pool_leaves_a_lossy_owner_under_heavy_load(
        pair: IsolatedPair, load: RecordedLoad, direction: str, reason: str) -> None:
    start_heavy_load(pair, load)
    ends = ([OWNER], ALL_PEERS) if direction == "sent" else (ALL_PEERS, [OWNER])
    start_time = time.monotonic()
    for subnet in Subnet:
        pair.network.drop_packets(*ends, subnet, LOSS)
    # The lossy owner's replies would delay `status`.
    wait_until(lambda: f"(from {OWNER}: {reason}" in pair.cluster.read_logs()[PARTNER],
               "the partner takes the pool")
    assert time.monotonic() - start_time < 10
    verify_return(pair, load)


# A thread that the test machine stalls would move the pool too. The peer timeout stays adaptive.
@pytest.mark.settings('giveback.stable_period = "1s"', 'watchdog.hang_timeout = "5s"')
@pytest.mark.without_speed_comparison
def test_policer_under_heavy_load_moves_no_pool(pair: IsolatedPair, load: RecordedLoad) -> None:
    """It drops a tenth of the bulk transfers' segments without any queue, but passes small ones."""
    start_heavy_load(pair, load)
    epochs = [pool["epoch"] for pool in pair.cluster.get_pools()]
    pair.network.drop_packets([OWNER], ALL_PEERS,
                              condition="limit rate over 25 mbytes/second burst 1 mbytes")
    time.sleep(10)
    pair.network.heal()
    load.verify()
    assert [pool["epoch"] for pool in pair.cluster.get_pools()] == epochs


def test_disk_log_replaces_a_lossy_link(pair: IsolatedPair, load: RecordedLoad) -> None:
    epoch = pair.get_pool()["epoch"]
    pair.network.drop_packets(CONTROLLERS, CONTROLLERS, Subnet.LINK, LOSS)
    wait_until(lambda: "the disk log replaces it" in pair.get_pool()["mirror_obstacle"],
               "the owner bypasses the mirror")
    load.wait_for_writes(count=2000)
    verify_return(pair, load)
    assert pair.get_pool()["epoch"] == epoch


@pytest.mark.parametrize("peers, match", [((HOST,), LOSS), (SHELVES, CAP)], ids=["loss", "cap"])
def test_equal_impairment_moves_no_pool(
        pair: IsolatedPair, load: RecordedLoad, peers: tuple[str, ...], match: str) -> None:
    for controller in CONTROLLERS:
        impair_paths(pair, controller, peers, match)
    time.sleep(8)
    pair.network.heal()
    load.verify(is_service_promised=False)
    assert not any("its network loses" in line and "took the pool" in line
                   for log in pair.cluster.read_logs().values() for line in log.splitlines())


@pytest.mark.without_speed_comparison
def test_saturation_by_another_pool_causes_no_reaction(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    """The mirror of OWNER's pool fills the queue that PARTNER's lightly loaded pool shares."""
    epochs = [pool["epoch"] for pool in pair.cluster.get_pools()]
    volume = pair.cluster.create_volume("imaging", "64M", OWNER)
    with BenchProcess(pair.get_view(OTHER_HOST), volume, **UNTIL_STOPPED, block_size="1M", hosts=8,
                      queue_depth=4) as imaging:
        pair.network.limit_rate(PARTNER, 25_000_000)
        time.sleep(10)
        pools = pair.cluster.get_pools()
        pair.network.remove_rate_limit(PARTNER)
        imaging.stop()
    assert [pool["epoch"] for pool in pools] == epochs
    assert all(pool["mirror_state"] == "in_sync" for pool in pools)
    load.verify()


@pytest.mark.parametrize("slow_nodes", [(OWNER,), SHELVES], ids=["owner", "shelves"])
def test_slow_process_is_no_network_fault(
        pair: IsolatedPair, load: RecordedLoad, slow_nodes: tuple[str, ...]) -> None:
    """The nodes run for 5 ms in every 155, so their receive buffers fill at a low throughput."""
    process_ids = [pair.cluster.get_process_id(node) for node in slow_nodes]
    volume = pair.cluster.create_volume("imaging", "64M", OWNER)
    with BenchProcess(pair.get_view(OTHER_HOST), volume, **UNTIL_STOPPED, block_size="1M", hosts=2,
                      queue_depth=4) as imaging:
        for _ in range(100):
            for signal_number, seconds in ((signal.SIGSTOP, 0.15), (signal.SIGCONT, 0.005)):
                for process_id in process_ids:
                    os.kill(process_id, signal_number)
                time.sleep(seconds)
        imaging.stop()
    load.verify()
    assert "its network loses" not in "".join(pair.cluster.read_logs().values())
