"""A controller returns with an old or empty journal."""

import shutil
from typing import Callable

import pytest

from faults.isolated_pair import OPERATOR, OWNER, PARTNER, EITHER_LOG, IsolatedPair
from faults.recorded_load import RecordedLoad
from harness.cluster import CONTROLLERS, SHELVES

DamageJournal = Callable[[str], None]


@pytest.fixture(params=["old", "empty"])
def damage_journal(
        request: pytest.FixtureRequest, pair: IsolatedPair, load: RecordedLoad) -> DamageJournal:
    """A function that replaces a stopped controller's journal, which it keeps as journal.intact."""
    for journal in map(pair.get_journal_path, CONTROLLERS):
        shutil.copy(journal, journal.with_suffix(".old"))
    load.wait_for_writes(count=2000)

    def replace_journal(controller: str) -> None:
        journal = pair.get_journal_path(controller)
        journal.rename(journal.with_suffix(".intact"))
        if request.param == "old":
            journal.with_suffix(".old").rename(journal)

    return replace_journal


def test_returning_controller_catches_up_before_it_can_take_over(
        pair: IsolatedPair, load: RecordedLoad, damage_journal: DamageJournal) -> None:
    pair.kill_nodes(OWNER)
    damage_journal(OWNER)
    pair.restore_redundancy()
    pair.kill_nodes(PARTNER)
    load.verify()


@pytest.mark.without_journal_sync
def test_pools_wait_for_the_only_intact_journal(
        pair: IsolatedPair, load: RecordedLoad, damage_journal: DamageJournal) -> None:
    pair.kill_both_controllers()
    damage_journal(OWNER)
    pair.start_nodes(OWNER)
    load.assert_no_replies(OWNER)
    assert all(pool["state"] == "offline" for pool in pair.cluster.get_pools())
    pair.return_pools_home()
    load.verify(is_service_promised=False)


@pytest.mark.without_journal_sync
def test_pools_stay_offline_without_an_intact_journal(
        pair: IsolatedPair, load: RecordedLoad, damage_journal: DamageJournal) -> None:
    pair.kill_both_controllers()
    for controller in CONTROLLERS:
        damage_journal(controller)
    pair.start_nodes(*CONTROLLERS)
    load.assert_no_replies(OWNER)
    assert all(pool["state"] == "offline" and pool["reason"] for pool in pair.cluster.get_pools())
    pair.kill_nodes(PARTNER)
    journal = pair.get_journal_path(PARTNER)
    journal.with_suffix(".intact").replace(journal)
    pair.restore_redundancy()
    load.verify(is_service_promised=False)


@EITHER_LOG
def test_disk_log_replaces_both_journals(
        pair: IsolatedPair, load: RecordedLoad, damage_journal: DamageJournal) -> None:
    pair.kill_both_controllers()
    for controller in CONTROLLERS:
        damage_journal(controller)
    pair.start_nodes(*CONTROLLERS)
    load.verify(is_service_promised=False)


@pytest.mark.without_journal_sync
def test_owner_accepts_no_loss_while_it_reaches_the_intact_journal(
        pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.kill_both_controllers()
    pair.get_journal_path(OWNER).unlink()
    # The partner can neither take the pool nor answer the command, but the pair link works.
    pair.network.partition([PARTNER], [OPERATOR, *SHELVES])
    pair.start_nodes(*CONTROLLERS)
    result = pair.cluster.run("takeover", OWNER, "--accept-data-loss", expected_status=1)
    assert "rolled back" not in result.stdout + result.stderr
    pair.restore_redundancy()
    load.verify(is_service_promised=False)
