"""Pools stay offline rather than roll back: stale mirrors, gaps, and both controllers down."""

import re
import time

import nbd
import pytest

from harness.cluster import (
    CONTROLLERS, SHELF_LOG_SETTINGS, SHELVES, STALL_TOLERANT_SETTINGS, WATCHDOGS)
from harness.fixtures import TIMEOUT_VARIANTS
from harness.journal_loss import delete_journals, lose_journals
from harness.waiting import wait_until
from harness.writer import VerifyingWriter

# Longer than every detection timeout, so a wrong takeover would have happened.
OBSERVATION_SECONDS = 3
SHELF_LOG_VARIANT = pytest.param(
    True, marks=pytest.mark.cluster_settings({"journal.sync": "true", **SHELF_LOG_SETTINGS}),
    id="default_timeouts_and_shelf_log")


def cut_link(cluster):
    cluster.run_dev("cut-link", "pair0")
    cluster.wait_for_pools(state="online", mirror_state="stale")


def kill_owner_after_unmirrored_writes(cluster, workload):
    cut_link(cluster)
    workload.wait_for_progress()
    cluster.run_dev("kill", "pair0-a")


def test_link_failure_causes_no_takeover(cluster, workload):
    cut_link(cluster)
    time.sleep(OBSERVATION_SECONDS)
    workload.wait_for_progress()
    for pool in cluster.get_pools():
        assert pool["current_owner"] == pool["home_owner"]
        assert not pool["takeover_possible"]
    assert cluster.get_node("pair0-a")["link"] == "down"
    report = cluster.run("status").stdout
    assert "Takeover is not possible" in report and "The pair link is down" in report

    cluster.run_dev("heal-link", "pair0")
    cluster.wait_for_pools(mirror_state="in_sync", takeover_possible=True)
    cluster.run_dev("kill", "pair0-a")
    workload.verify_contents()


def test_stale_mirror_keeps_the_pool_offline_until_the_owner_returns(cluster, workload):
    kill_owner_after_unmirrored_writes(cluster, workload)
    cluster.run_dev("heal-link", "pair0")
    time.sleep(OBSERVATION_SECONDS)
    [pool] = cluster.get_pools("pair0-a")
    assert (pool["state"], pool["current_owner"]) == ("offline", "pair0-a")
    assert "stale" in pool["reason"]
    assert "--from-disk-log" in cluster.run("takeover", "pair0-a", expected_status=1).stderr
    workload.writers["pair0-b"].wait_for_progress()

    cluster.run_dev("start", "pair0-a")
    workload.verify_contents()


def test_takeover_from_disk_log_loses_nothing(cluster, workload):
    kill_owner_after_unmirrored_writes(cluster, workload)
    cluster.run("takeover", "pair0-a", "--from-disk-log")
    assert cluster.get_pools("pair0-a")[0]["current_owner"] == "pair0-b"
    workload.verify_contents()


@pytest.mark.cluster_settings({"takeover.on_stale_mirror": "recover"})
def test_automatic_recovery_from_disk_log_loses_nothing(cluster, workload):
    kill_owner_after_unmirrored_writes(cluster, workload)
    cluster.wait_for_pools(state="online", current_owner="pair0-b")
    workload.verify_contents()


def test_gap_is_refused_unless_data_loss_is_accepted(cluster, start_gateway):
    volumes = [cluster.create_volume(name) for name in ("checkpointed", "journaled")]
    gateway = start_gateway(*volumes)
    checkpointed, journaled = (VerifyingWriter(gateway.connect(name)) for name in volumes)
    checkpointed.write_batch()
    cluster.wait_for_pools("pair0-a", state="online", journal_used_bytes=0)

    # The next batch precedes the disk log and reaches no checkpoint, so only the journals hold it.
    cluster.run_dev("throttle", *SHELVES, "--rate", "4K")
    wait_until(lambda: all("limited" in cluster.read_logs()[shelf] for shelf in SHELVES))
    journaled.write_batch()
    cut_link(cluster)
    cluster.run_dev("kill", *CONTROLLERS)
    delete_journals(cluster, ["pair0-b"])
    cluster.run_dev("throttle", *SHELVES, "--rate", "0")
    cluster.run_dev("start", "pair0-b")

    assert "gap" in cluster.run("takeover", "pair0-a", "--from-disk-log", expected_status=1).stderr
    assert cluster.get_pools("pair0-a")[0]["state"] == "offline"

    report = cluster.run("takeover", "pair0-a", "--accept-data-loss").stdout
    assert re.search(r"\([1-9]\d* bytes of journal\) are lost, and an unknown number", report)
    with pytest.raises(nbd.Error):  # A host that saw the lost writes must attach again.
        journaled.write_batch(1)
    checkpointed.handle = start_gateway("checkpointed").connect("checkpointed")
    checkpointed.verify_contents()
    checkpointed.write_batch()


@pytest.mark.cluster_settings(STALL_TOLERANT_SETTINGS)
def test_data_loss_that_the_mailbox_cannot_show_is_reported_as_unknown(cluster):
    cluster.wait_for_pools(state="online", mirror_state="in_sync", journal_used_bytes=0)
    lose_journals(cluster, ["pair0-b"])
    cluster.run_dev("start", "pair0-b")
    report = cluster.run("takeover", "pair0-a", "--accept-data-loss").stdout
    assert "an unknown number of later acknowledged writes may be lost" in report
    assert not re.search(r"\b0 bytes", report)


@pytest.mark.parametrize("first, second", [CONTROLLERS, CONTROLLERS[::-1]])
@pytest.mark.parametrize("has_default_timeouts", [*TIMEOUT_VARIANTS, SHELF_LOG_VARIANT])
def test_both_controllers_down(cluster, workload, first, second, has_default_timeouts):
    has_shelf_log = 'log = "shelves"' in cluster.config_path.read_text()
    if has_default_timeouts and not has_shelf_log:
        cluster.wait_for_pools(log_location="controllers")
    cluster.run_dev("kill", *WATCHDOGS)  # Otherwise a takeover could fit between the two signals.
    cluster.run_dev("kill", *CONTROLLERS)
    status = cluster.run_json("status", "--timeout", "30s")
    assert [controller["state"] for controller in status["controllers"]] == ["down", "down"]
    table = cluster.run("status", "--timeout", "30s", expected_status=None).stdout
    assert "Start both controllers" in table and "in_sync" not in table
    for pool in status["pools"]:
        assert (pool["state"], pool["reason"]) == ("offline", "both controllers are down")
        # A stall before the kill is a hang, after which a later epoch has another owner.
        may_have_moved = has_default_timeouts and pool["epoch"] > 1
        assert pool["current_owner"] in (CONTROLLERS if may_have_moved else [pool["home_owner"]])
        assert pool["epoch"] > 0

    cluster.run_dev("start", first)
    if not has_shelf_log:
        cluster.continue_without(second)
    workload.wait_for_progress()
    cluster.run_dev("start", second)
    cluster.run("giveback", second)
    workload.verify_contents()


def test_crash_of_every_node_loses_nothing(cluster, workload):
    cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS, *SHELVES)
    cluster.run_dev("up")
    workload.verify_contents()


def test_dev_up_reports_why_a_pool_stays_offline(cluster):
    lose_journals(cluster)
    result = cluster.run_dev("up", "--timeout", f"{OBSERVATION_SECONDS}s", expected_status=1)
    assert "pair0-a-pool0 is offline" in result.stderr
    assert "--accept-data-loss" in result.stderr


def test_pools_are_offline_without_a_shelf_majority(cluster, workload):
    cluster.run_dev("kill", SHELVES[0])
    wait_until(lambda: cluster.get_node(SHELVES[0])["state"] == "down")
    assert [pool["state"] for pool in cluster.get_pools()] == ["online", "online"]

    cluster.run_dev("kill", SHELVES[1])
    for pool in cluster.wait_for_pools(state="offline"):
        assert f"{SHELVES[0]} is down and {SHELVES[1]} is down" in pool["reason"]
    assert "needs 2 of 3 shelves" in cluster.run("status").stdout

    cluster.run_dev("start", SHELVES[1])
    cluster.wait_for_pools(state="online", reason="")
    workload.verify_contents()
