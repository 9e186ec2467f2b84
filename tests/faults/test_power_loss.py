"""With journal.sync, machines lose power under load, and no acknowledged write is lost.

The pools return with no command, unless a node that may hold a newer write stays absent.
"""

import shutil
import time
from pathlib import Path
from typing import Callable, Optional, Sequence

import pytest

from faults.isolated_pair import EITHER_LOG, OWNER, PARTNER, SHELF_LOG, IsolatedPair
from faults.recorded_load import RecordedLoad
from harness.cluster import CONTROLLERS, SHELVES, STALL_TOLERANT_SETTINGS, WATCHDOGS, JsonObject
from harness.waiting import wait_until

BOOT_ID_OFFSET = 32  # In the header of a journal region.

CutPower = Callable[[Sequence[str]], None]


def allow_handovers_without_checkpoints(test: Callable[..., None]) -> Callable[..., None]:
    """Mark a test that requests a handover while throttled shelves complete no checkpoint.

    The handover is refused once the journal is an eighth full, and a mirror that a stall or a speed
    comparison has made stale cannot return.
    """
    timeouts = [f'{key} = "{value}"' for key, value in STALL_TOLERANT_SETTINGS.items()]
    for mark in (pytest.mark.journal_size("256M"), pytest.mark.load(block_size=512, size="32K"),
                 pytest.mark.settings("giveback.automatic = false", *timeouts),
                 pytest.mark.without_speed_comparison):
        test = mark(test)
    return test


@pytest.fixture(params=["unsynced", "empty"])
def cut_power(request: pytest.FixtureRequest, pair: IsolatedPair) -> CutPower:
    """A function that stops machines. Their journals lose every write since the test's start."""
    for journal in map(pair.get_journal_path, CONTROLLERS):
        shutil.copy(journal, journal.with_suffix(".old"))

    def revert_journal(controller: str) -> None:
        journal = pair.get_journal_path(controller)
        journal.unlink()
        if request.param == "empty":
            return
        shutil.copy(journal.with_suffix(".old"), journal)
        with journal.open("r+b") as file:
            for region_offset in (0, journal.stat().st_size // 2):
                file.seek(region_offset + BOOT_ID_OFFSET)
                file.write(b"old boot")

    def stop_machines(machines: Sequence[str]) -> None:
        controllers = [machine for machine in machines if machine in CONTROLLERS]
        nodes = [*(f"{controller}-watchdog" for controller in controllers), *machines]
        pair.pause_nodes(*nodes)
        pair.kill_nodes(*nodes)
        for controller in controllers:
            revert_journal(controller)

    return stop_machines


@pytest.mark.parametrize("first", CONTROLLERS)
@EITHER_LOG
def test_one_controller_recovers_from_repeated_site_outages(
        pair: IsolatedPair, load: RecordedLoad, cut_power: CutPower, first: str) -> None:
    cut_power([*CONTROLLERS, *SHELVES])
    for _ in range(2):
        pair.start_nodes(first, f"{first}-watchdog", *SHELVES)
        pair.cluster.continue_without(PARTNER if first == OWNER else OWNER)
        load.wait_for_writes()
        cut_power([first, *SHELVES])
    pair.restore_redundancy()
    load.verify(is_service_promised=False)


@EITHER_LOG
def test_both_controllers_and_one_shelf_lose_power(
        pair: IsolatedPair, load: RecordedLoad, cut_power: CutPower, log_location: str) -> None:
    cut_power([*CONTROLLERS, SHELVES[0]])
    pair.start_nodes(*CONTROLLERS, *WATCHDOGS)
    if log_location == "shelves":  # The local logs need no log disk.
        pair.cluster.continue_without(OWNER)
    load.verify(is_service_promised=False)


@EITHER_LOG
def test_stale_mirror_needs_no_command(
        pair: IsolatedPair, load: RecordedLoad, cut_power: CutPower) -> None:
    pair.cut_link()
    pair.cluster.wait_for_pools(state="online", mirror_state="stale", takeover_possible=True)
    load.wait_for_writes(count=2000)
    assert all(pool["current_owner"] == pool["home_owner"] for pool in pair.cluster.get_pools())
    cut_power([OWNER])
    load.verify()


@allow_handovers_without_checkpoints
@EITHER_LOG
def test_handovers_without_a_checkpoint_keep_the_log(
        pair: IsolatedPair, load: RecordedLoad, cut_power: CutPower) -> None:
    pair.throttle_shelves("4K")
    for command in ("takeover", "giveback", "takeover"):
        pair.cluster.run(command, OWNER)
        load.wait_for_writes()
    cut_power([*CONTROLLERS, *SHELVES])
    pair.throttle_shelves("0")
    pair.start_nodes(OWNER, *SHELVES[1:])
    pair.cluster.continue_without(PARTNER)
    load.verify(is_service_promised=False)


@EITHER_LOG
def test_power_loss_during_resync(
        pair: IsolatedPair, load: RecordedLoad, cut_power: CutPower) -> None:
    pair.kill_nodes(OWNER)
    load.wait_for_writes()
    pair.start_nodes(OWNER)
    wait_until(lambda: pair.get_pool()["mirror_state"] != "stale", "a resync starts", interval=0)
    cut_power([*CONTROLLERS, *SHELVES])
    pair.restore_redundancy()
    load.verify(is_service_promised=False)


@EITHER_LOG
def test_idle_pools_return(pair: IsolatedPair, cut_power: CutPower) -> None:
    pair.cluster.create_volume("idle")
    pair.cluster.wait_for_pools(journal_used_bytes=0)
    cut_power([*CONTROLLERS, *SHELVES])
    pair.start_nodes(PARTNER, *SHELVES)
    pair.cluster.continue_without(OWNER)
    pair.cluster.wait_for_pools(state="online", current_owner=PARTNER)
    assert "idle" in pair.cluster.run("volume", "list").stdout


def get_log_disk_path(pair: IsolatedPair, shelf: str) -> Path:
    return pair.cluster.directory / shelf / f"{OWNER}-pool0-log.disk"


@pytest.mark.parametrize("shelf", SHELVES)
@pytest.mark.parametrize("is_replaced", [True, False], ids=["replaced", "earlier-epoch"])
@allow_handovers_without_checkpoints
@SHELF_LOG
def test_one_log_disk_is_lost_with_the_power(
        pair: IsolatedPair, load: RecordedLoad, cut_power: CutPower, shelf: str,
        is_replaced: bool) -> None:
    path = get_log_disk_path(pair, shelf)
    shutil.copy(path, path.with_suffix(".old"))
    pair.throttle_shelves("4K")
    pair.cluster.run("takeover", OWNER)
    load.wait_for_writes()
    cut_power([*CONTROLLERS, *SHELVES])
    path.unlink()
    if not is_replaced:
        path.with_suffix(".old").rename(path)
    pair.throttle_shelves("0")
    pair.start_nodes(*SHELVES, *CONTROLLERS)
    pair.cluster.wait_for_pools(PARTNER, state="online")  # It has all three log disks.

    def get_settled_pool() -> Optional[JsonObject]:
        pool = pair.get_pool()
        is_waiting = f"only the log disk of {shelf} can rule out" in pool["reason"]
        # No pool waits for a log disk that its record excludes, as it can a throttled one.
        return pool if is_waiting or pool["state"] == "online" else None

    pool = wait_until(get_settled_pool, f"the pool is online, or waits for {shelf} alone")
    if pool["state"] != "online":
        assert "rolled back" not in pair.cluster.run("takeover", OWNER, "--from-disk-log").stdout
    pair.restore_redundancy()
    load.verify(is_service_promised=False)


@pytest.mark.parametrize("shelf", SHELVES)
@EITHER_LOG
def test_shelf_that_was_down_before_the_outage_returns_first(
        pair: IsolatedPair, load: RecordedLoad, cut_power: CutPower, shelf: str) -> None:
    pair.kill_nodes(shelf)
    load.wait_for_writes(count=1000)
    other_shelves = [name for name in SHELVES if name != shelf]
    cut_power([*CONTROLLERS, *other_shelves])
    pair.start_nodes(*CONTROLLERS, shelf, other_shelves[0])
    time.sleep(2)  # The controllers try to recover with this majority.
    pair.restore_redundancy()
    load.verify(is_service_promised=False)


def restart_without_sync(pair: IsolatedPair, controller: str) -> None:
    """The other controller keeps the setting, and the cluster file is restored."""
    text = pair.cluster.config_path.read_text()
    pair.kill_nodes(controller)
    pair.cluster.config_path.write_text("journal.sync = false\n" + text)
    pair.start_nodes(controller)
    pair.return_pools_home()
    pair.cluster.config_path.write_text(text)


@allow_handovers_without_checkpoints
@EITHER_LOG
def test_owner_with_sync_protects_writes_of_a_former_owner_without_it(
        pair: IsolatedPair, load: RecordedLoad, cut_power: CutPower) -> None:
    restart_without_sync(pair, OWNER)
    pair.throttle_shelves("4K")
    load.wait_for_writes()
    pair.cluster.run("takeover", OWNER)
    load.wait_for_writes()
    cut_power([*CONTROLLERS, *SHELVES])
    pair.throttle_shelves("0")
    pair.start_nodes(OWNER, *SHELVES)
    pair.cluster.continue_without(PARTNER)
    load.verify(is_service_promised=False)


def test_pool_of_an_owner_without_sync_is_not_rolled_back(
        pair: IsolatedPair, load: RecordedLoad, cut_power: CutPower) -> None:
    restart_without_sync(pair, OWNER)
    load.wait_for_writes()
    cut_power([*CONTROLLERS, *SHELVES])
    pair.start_nodes(*CONTROLLERS, *SHELVES)
    load.wait_for_writes([PARTNER])
    load.assert_no_replies(OWNER)
    assert "--accept-data-loss" in pair.get_pool()["reason"]
