"""One shelf stalls, fails, or returns with old or missing disks."""

import shutil
import signal
import subprocess
from typing import Iterator

import pytest

from faults.failing_disks import FailingDisks, mount_failing_disks
from faults.isolated_pair import EITHER_LOG, OWNER, IsolatedPair
from faults.recorded_load import RecordedLoad
from harness.cluster import CONTROLLERS, SHELVES
from harness.waiting import wait_until

SHELF, OTHER_SHELF, LAST_SHELF = SHELVES


@pytest.fixture
def failing_disks(pair: IsolatedPair) -> Iterator[FailingDisks]:
    with mount_failing_disks(pair, SHELF) as disks:
        yield disks


def verify_without_other_shelf(pair: IsolatedPair, load: RecordedLoad) -> None:
    """Once SHELF is reported as repaired, depend on its copies, with no controller's cache."""
    pair.restore_redundancy()
    pair.kill_nodes(OTHER_SHELF)
    load.wait_for_writes()
    pair.kill_both_controllers()
    pair.start_nodes(*CONTROLLERS)
    load.verify()


def remove_disks(pair: IsolatedPair, pattern: str = "*.disk") -> None:
    disks = list((pair.cluster.directory / SHELF).glob(pattern))
    assert disks
    for disk in disks:
        disk.unlink()


def save_disks(pair: IsolatedPair) -> None:
    directory = pair.cluster.directory / SHELF
    pair.kill_nodes(SHELF)
    subprocess.run(["cp", "-a", "--sparse=always", directory, f"{directory}.old"], check=True)
    pair.restore_redundancy()


def restore_saved_disks(pair: IsolatedPair) -> None:
    directory = pair.cluster.directory / SHELF
    shutil.rmtree(directory)
    directory.with_suffix(".old").rename(directory)


@EITHER_LOG
def test_takeover_with_a_frozen_shelf(pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.pause_nodes(SHELF)
    pair.kill_nodes(OWNER)
    pair.wait_for_shelf(SHELF, "down")
    load.wait_for_writes()
    pair.resume_nodes(SHELF)
    verify_without_other_shelf(pair, load)


@EITHER_LOG
def test_takeover_with_stalled_disks_in_a_live_shelf(
        pair: IsolatedPair, failing_disks: FailingDisks, load: RecordedLoad) -> None:
    failing_disks.server.send_signal(signal.SIGSTOP)
    load.wait_for_writes()
    pair.kill_nodes(OWNER)
    load.verify()


@pytest.mark.parametrize("pattern", ["*-mailbox.disk", "*-log.disk", "*-data0.disk", "*.disk"],
                         ids=["mailbox", "log", "data", "all"])
def test_shelf_returns_without_disks(pair: IsolatedPair, load: RecordedLoad, pattern: str) -> None:
    load.wait_for_writes(count=1500)
    pair.kill_nodes(SHELF)
    remove_disks(pair, pattern)
    verify_without_other_shelf(pair, load)


@pytest.mark.preallocated
def test_preallocated_shelf_returns_without_disks(pair: IsolatedPair, load: RecordedLoad) -> None:
    load.wait_for_writes(count=1500)
    pair.kill_nodes(SHELF)
    remove_disks(pair)
    verify_without_other_shelf(pair, load)
    disks = [disk.stat() for disk in (pair.cluster.directory / SHELF).glob("*-data*.disk")]
    assert disks and all(disk.st_blocks * 512 >= disk.st_size for disk in disks)


def test_shelf_returns_with_old_disks(pair: IsolatedPair, load: RecordedLoad) -> None:
    save_disks(pair)
    load.wait_for_writes(count=2000)
    pair.kill_nodes(SHELF)
    restore_saved_disks(pair)
    verify_without_other_shelf(pair, load)


@pytest.mark.parametrize("checkpoint_rate", [
    pytest.param("1", id="checkpoints-stalled"),
    pytest.param("1G", id="checkpoints-running"),
])
@EITHER_LOG
def test_empty_shelf_forms_no_majority_with_an_outdated_one(
        pair: IsolatedPair, load: RecordedLoad, checkpoint_rate: str) -> None:
    pair.throttle_shelves(checkpoint_rate)
    load.wait_for_writes(count=1000)
    pair.kill_nodes(LAST_SHELF)
    pair.kill_nodes(OWNER)
    load.wait_for_writes(count=2000)
    pair.kill_nodes(*CONTROLLERS, *SHELVES)
    remove_disks(pair)
    pair.throttle_shelves("0")
    # LAST_SHELF's record still names OWNER, and matches its journal.
    pair.start_nodes(SHELF, LAST_SHELF, OWNER)
    load.assert_no_replies(OWNER)
    assert pair.get_pool()["state"] == "offline"
    pair.restore_redundancy()
    load.verify(is_service_promised=False)


@EITHER_LOG
def test_writes_during_repair_reach_the_returning_shelf(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    # Blocks of 68 KiB straddle every power-of-two boundary, wherever the repair has got to.
    load.add_background_load(size="32M", block_size="68K", rate=60, read_fraction=0.2)
    load.wait_for_writes(count=1500)
    pair.kill_nodes(SHELF)
    remove_disks(pair)
    pair.throttle_shelves("16M")
    pair.start_nodes(SHELF)
    wait_until(lambda: pair.get_pool()["degraded_bytes"], "data needs repair")
    verify_without_other_shelf(pair, load)


@pytest.mark.parametrize("disk_role", ["data", "mailbox", "log"])
@EITHER_LOG
def test_failed_sync_loses_no_data(
        pair: IsolatedPair, failing_disks: FailingDisks, load: RecordedLoad,
        disk_role: str) -> None:
    pair.kill_nodes(OWNER)  # The survivor uses the log disks.
    load.wait_for_writes()
    pending_trigger = failing_disks.trigger_file.with_suffix(".pending")
    pending_trigger.write_text(f"-{disk_role}")
    pending_trigger.rename(failing_disks.trigger_file)
    if disk_role == "log":  # The log disk of the slowest shelf is unused while two others answer.
        pair.cluster.run_dev("pause", LAST_SHELF)
    wait_until(lambda: not failing_disks.trigger_file.exists(), "a sync fails")
    pair.cluster.run_dev("resume", LAST_SHELF)
    load.wait_for_writes(count=1500)
    verify_without_other_shelf(pair, load)
    assert any("Input/output error" in log for log in pair.cluster.read_logs().values())
