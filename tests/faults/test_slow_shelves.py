"""One shelf is much slower than the others, or all of them become slow at once."""

import contextlib
import signal
from typing import Iterator

import pytest

from faults.failing_disks import mount_failing_disks
from faults.isolated_pair import EITHER_LOG, OWNER, IsolatedPair
from faults.recorded_load import RecordedLoad
from harness.cluster import CONTROLLERS, SHELVES
from harness.waiting import wait_until

SLOW_SHELF, OTHER_SHELF, _ = SHELVES
MIB = 1 << 20


def list_slow_disks(pair: IsolatedPair) -> list[str]:
    return [disk for disk in pair.get_pool()["slow_disks"] if disk.startswith(SLOW_SHELF)]


def read_disk_events(pair: IsolatedPair) -> str:
    return pair.cluster.run("events", "--type", "disk").stdout


def count_log_messages(pair: IsolatedPair, text: str) -> int:
    return "".join(pair.cluster.read_logs().values()).count(text)


def count_shelf_outages(pair: IsolatedPair) -> int:
    return count_log_messages(pair, "is unavailable")


@contextlib.contextmanager
def slow_down_shelf(pair: IsolatedPair, cause: str) -> Iterator[None]:
    if cause == "device":
        pair.cluster.run_dev("throttle", SLOW_SHELF, "--rate", "256K")
        yield
        pair.cluster.run_dev("throttle", SLOW_SHELF, "--rate", "0")
    elif cause == "link-rate":
        pair.network.limit_rate(SLOW_SHELF, MIB)
        yield
        pair.network.remove_rate_limit(SLOW_SHELF)
    else:
        pair.network.drop_packets(CONTROLLERS, [SLOW_SHELF], condition="numgen random mod 100 < 20")
        yield
        pair.network.heal()


@pytest.mark.parametrize("cause", ["device", "link-rate", "packet-loss"])
def test_slow_shelf_is_reported_and_used_again(
        pair: IsolatedPair, load: RecordedLoad, cause: str) -> None:
    load.add_background_load(size="32M", block_size="256K", hosts=1, rate=20, read_fraction=0)
    with slow_down_shelf(pair, cause):
        disk = wait_until(lambda: list_slow_disks(pair), "the shelf is slow")[0]
        wait_until(lambda: disk in pair.cluster.run("status", expected_status=None).stdout,
                   "status names the disk")
        assert f"disk {disk} is at least 4 times slower" in read_disk_events(pair)
        load.wait_for_writes(count=1000)
    wait_until(lambda: f"disk {disk} is as fast as" in read_disk_events(pair), "the disk recovers")
    wait_until(lambda: not list_slow_disks(pair), "no disk is slow")
    pair.restore_redundancy()
    pair.kill_nodes(OTHER_SHELF, OWNER)
    load.verify()


def test_data_that_bypassed_a_shelf_survives_the_loss_of_another(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    with slow_down_shelf(pair, "device"):
        wait_until(lambda: len(list_slow_disks(pair)) == 2, "the shelf is slow")
        disks = pair.cluster.run_json("disk", "list")["disks"]
        slow_names = {disk["name"] for disk in disks if disk["state"] == "slow"}
        assert slow_names >= set(list_slow_disks(pair))
        load.wait_for_writes(count=1500)
        pair.kill_nodes(OTHER_SHELF)
        pair.kill_both_controllers()
    pair.start_nodes(*CONTROLLERS)
    load.verify()


@pytest.mark.parametrize("part, queue_depth", [("devices", 8), ("links", 2)])
@EITHER_LOG
def test_abrupt_cap_of_all_shelves_fails_no_shelf(
        pair: IsolatedPair, part: str, queue_depth: int) -> None:
    with contextlib.ExitStack() as stack:
        devices = [stack.enter_context(mount_failing_disks(pair, shelf))
                   for shelf in SHELVES if part == "devices"]
        load = stack.enter_context(RecordedLoad(pair.cluster, hosts=2, queue_depth=1, rate=0))
        load.add_background_load(size="32M", block_size="1M", hosts=1, queue_depth=queue_depth,
                                 read_fraction=0)
        load.wait_for_writes()
        outage_count = count_shelf_outages(pair)
        rollback_count = count_log_messages(pair, "checkpoint rolled back")
        with contextlib.ExitStack() as limits:
            for device in devices:
                device.limit_rate(3 * MIB)
                limits.callback(device.remove_rate_limit)
            for shelf in SHELVES if part == "links" else ():
                pair.network.limit_rate(shelf, MIB)
                limits.callback(pair.network.remove_rate_limit, shelf)
            load.wait_for_writes(count=8)
        assert count_shelf_outages(pair) == outage_count
        if part == "devices":
            assert count_log_messages(pair, "checkpoint rolled back") == rollback_count
        load.verify()


def test_shelf_does_not_wait_for_file_attributes(pair: IsolatedPair) -> None:
    with (mount_failing_disks(pair, SLOW_SHELF) as device,
          RecordedLoad(pair.cluster, hosts=2, queue_depth=1, rate=100) as load):
        load.wait_for_writes()
        outage_count = count_shelf_outages(pair)
        device.delay_attribute_requests()
        load.wait_for_writes(count=200)
        assert count_shelf_outages(pair) == outage_count
        load.verify()


# With sparse disks, the event loop polls the file system's free space.
@pytest.mark.preallocated
def test_shelf_does_not_wait_for_a_transfer(pair: IsolatedPair) -> None:
    with (mount_failing_disks(pair, SLOW_SHELF) as device,
          RecordedLoad(pair.cluster, hosts=2, queue_depth=1, rate=100) as load):
        load.wait_for_writes()
        device.server.send_signal(signal.SIGSTOP)
        wait_until(lambda: count_log_messages(pair, "has completed no I/O"),
                   "the shelf reports the stalled disk")
        load.verify()


@pytest.mark.preallocated
def test_running_shelf_with_a_stalled_disk_is_slow_and_not_down(pair: IsolatedPair) -> None:
    with (mount_failing_disks(pair, SLOW_SHELF) as device,
          RecordedLoad(pair.cluster, hosts=2, queue_depth=1, rate=100) as load):
        load.wait_for_writes()
        device.server.send_signal(signal.SIGSTOP)

        def is_slow() -> bool:
            state: str = pair.cluster.get_node(SLOW_SHELF)["state"]
            assert state != "down"
            return state == "slow"

        wait_until(is_slow, f"{SLOW_SHELF} is slow", interval=0)
        assert {pair.cluster.get_node(SLOW_SHELF)["state"] for _ in range(30)} == {"slow"}
        assert "too slow to be used" in pair.cluster.run("status", expected_status=None).stdout
        device.server.send_signal(signal.SIGCONT)
        pair.wait_for_shelf(SLOW_SHELF, "up")
        load.verify()


def test_shelf_that_times_out_is_slow_until_it_stays_silent(pair: IsolatedPair) -> None:
    pair.network.partition([OWNER], [SLOW_SHELF])
    pair.wait_for_shelf(SLOW_SHELF, "slow")
    pair.wait_for_shelf(SLOW_SHELF, "down")


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_failed_shelf_is_down(pair: IsolatedPair, action: str) -> None:
    pair.cluster.run_dev(action, SLOW_SHELF)
    pair.wait_for_shelf(SLOW_SHELF, "down")
    assert {pair.cluster.get_node(SLOW_SHELF)["state"] for _ in range(30)} == {"down"}
