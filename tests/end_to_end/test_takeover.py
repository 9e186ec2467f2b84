"""Failures of one controller or its watchdog, under verified load."""

import pytest

from harness.cluster import CONTROLLERS, SHELVES
from harness.waiting import wait_until

MAX_PAUSE_SECONDS = 15
WITHOUT_RESET = {"watchdog.reset_timeout": "1h"}
# A takeover within MAX_PAUSE_SECONDS then proves that the watchdog's alert caused it.
WITHOUT_PEER_TIMEOUT = {"detection.peer_timeout": "10m"}


@pytest.mark.parametrize("failed, survivor", [CONTROLLERS, CONTROLLERS[::-1]])
def test_crash_takeover_and_giveback(cluster, workload, failed, survivor):
    [before] = cluster.get_pools(failed)
    cluster.run_dev("kill", failed)
    workload.wait_for_progress()
    [after] = cluster.wait_for_pools(
        failed, state="online", current_owner=survivor, mirror_state="stale"
    )
    assert after["epoch"] > before["epoch"]
    assert not after["takeover_possible"]
    assert cluster.get_node(failed)["state"] == "down"

    cluster.run_dev("start", failed)
    cluster.run("giveback", failed)
    assert cluster.get_pools(failed)[0]["current_owner"] == failed
    workload.verify_contents()
    assert workload.get_longest_pause_seconds() < MAX_PAUSE_SECONDS


def test_alternating_crashes(cluster, workload):
    for controller in CONTROLLERS * 2:
        cluster.run_dev("kill", controller)
        workload.wait_for_progress()
        cluster.run_dev("start", controller)
        cluster.wait_for_pools(state="online", mirror_state="in_sync", takeover_possible=True)
    workload.verify_contents()


@pytest.mark.cluster_settings(WITHOUT_RESET | WITHOUT_PEER_TIMEOUT)
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_watchdog_alert_causes_takeover(cluster, workload, fault):
    cluster.run_dev(fault, "pair0-a")
    workload.verify_contents()
    assert workload.get_longest_pause_seconds() < MAX_PAUSE_SECONDS
    cluster.wait_for_pools(state="online", current_owner="pair0-b")


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_takeover_without_watchdog(cluster, workload, fault):
    cluster.run_dev("kill", "pair0-a-watchdog")
    wait_until(lambda: cluster.get_node("pair0-a")["watchdog"] == "down")
    assert "Its watchdog is silent" in cluster.run("status").stdout
    cluster.run_dev(fault, "pair0-a")
    workload.verify_contents()
    assert workload.get_longest_pause_seconds() < MAX_PAUSE_SECONDS
    cluster.wait_for_pools(state="online", current_owner="pair0-b")


@pytest.mark.cluster_settings(WITHOUT_RESET | {"giveback.automatic": False})
@pytest.mark.parametrize("nodes", [["pair0-a"], ["pair0-a", "pair0-a-watchdog"]], ids="+".join)
def test_resumed_former_owner_is_fenced_and_becomes_the_mirror(cluster, workload, nodes):
    cluster.run_dev("pause", *nodes)
    workload.wait_for_progress()
    cluster.run_dev("resume", *nodes)
    cluster.wait_for_pools(current_owner="pair0-b", mirror_state="in_sync", takeover_possible=True)
    workload.wait_for_progress()

    cluster.run_dev("kill", "pair0-b")
    workload.verify_contents()


@pytest.mark.cluster_settings({"watchdog.reset_timeout": "3s"})
def test_watchdog_restarts_a_hung_controller(cluster, workload):
    hung_process_id = cluster.get_process_id("pair0-a")
    cluster.run_dev("pause", "pair0-a")
    wait_until(lambda: cluster.get_process_id("pair0-a") != hung_process_id, "pair0-a is reset")
    cluster.run("giveback", "pair0-a")
    workload.verify_contents()

    cluster.run_dev("kill", "pair0-a")
    assert cluster.get_node("pair0-a")["state"] == "down"


def test_status_reports_a_takeover_that_finishes_while_it_waits(cluster):
    cluster.run_dev("pause", "pair0-a", "pair0-a-watchdog")
    assert "offline" not in cluster.run("status", "--timeout", "8s").stdout


def test_test_alert_checks_the_watchdog_without_a_takeover(cluster):
    assert "pair0-a-watchdog to pair0-b" in cluster.run("test-alert", "pair0-a").stdout
    assert cluster.get_pools("pair0-a")[0]["current_owner"] == "pair0-a"

    cluster.run_dev("kill", "pair0-a-watchdog")
    assert "pair0-a-watchdog" in cluster.run("test-alert", "pair0-a", expected_status=1).stderr
    cluster.run("test-alert", "pair0-b")


def test_takeover_with_a_shelf_down(cluster, workload):
    cluster.run_dev("kill", SHELVES[0])
    wait_until(lambda: cluster.get_node(SHELVES[0])["state"] == "down")
    workload.wait_for_progress()
    cluster.run_dev("kill", "pair0-a")
    workload.wait_for_progress()

    cluster.run_dev("start", SHELVES[0], "pair0-a")
    wait_until(lambda: cluster.get_node(SHELVES[0])["state"] == "up")
    cluster.run("giveback", "pair0-a")
    workload.verify_contents()
