"""Planned takeover, giveback and their vetoes, under verified load."""

import time

import pytest

STABLE_PERIOD_SECONDS = 0.5
SHORT_STABLE_PERIOD = {"giveback.stable_period": f"{STABLE_PERIOD_SECONDS}s"}


def get_owners(cluster):
    return [pool["current_owner"] for pool in cluster.get_pools()]


@pytest.mark.cluster_settings(SHORT_STABLE_PERIOD)
def test_planned_takeover_lasts_until_manual_giveback(cluster, workload):
    for _ in range(2):  # Both commands are idempotent.
        cluster.run("takeover", "pair0-a")
        assert get_owners(cluster) == ["pair0-b", "pair0-b"]
    cluster.wait_for_pools(state="online", mirror_state="in_sync")
    time.sleep(4 * STABLE_PERIOD_SECONDS)
    assert get_owners(cluster) == ["pair0-b", "pair0-b"]
    assert "pairstore giveback pair0-a" in cluster.run("status").stdout

    for _ in range(2):
        cluster.run("giveback", "pair0-a")
        assert get_owners(cluster) == ["pair0-a", "pair0-b"]
    workload.verify_contents()


def test_controller_that_was_taken_over_protects_its_partner(cluster, workload):
    cluster.run("takeover", "pair0-a")
    cluster.wait_for_pools(takeover_possible=True)
    workload.wait_for_progress()
    cluster.run_dev("kill", "pair0-b")
    workload.verify_contents()
    assert get_owners(cluster) == ["pair0-a", "pair0-a"]


@pytest.mark.cluster_settings(SHORT_STABLE_PERIOD)
def test_automatic_giveback(cluster, workload):
    cluster.run_dev("kill", "pair0-a")
    cluster.wait_for_pools(state="online", current_owner="pair0-b")
    cluster.run_dev("start", "pair0-a")
    cluster.wait_for_pools("pair0-a", state="online", current_owner="pair0-a")
    workload.verify_contents()


@pytest.mark.cluster_settings(SHORT_STABLE_PERIOD | {"giveback.automatic": False})
def test_automatic_giveback_can_be_disabled(cluster):
    cluster.run_dev("kill", "pair0-a")
    cluster.wait_for_pools(state="online", current_owner="pair0-b")
    cluster.run_dev("start", "pair0-a")
    cluster.wait_for_pools(mirror_state="in_sync")
    time.sleep(4 * STABLE_PERIOD_SECONDS)
    assert get_owners(cluster) == ["pair0-b", "pair0-b"]


@pytest.mark.parametrize("command", ["giveback pair0-a", "takeover pair0-b"])
def test_move_to_a_dead_controller_is_refused(cluster, workload, command):
    cluster.run_dev("kill", "pair0-a")
    result = cluster.run(*command.split(), "--timeout", "1s", expected_status=1)
    assert "cannot reach pair0-a" in result.stderr
    workload.verify_contents()
    assert get_owners(cluster) == ["pair0-b", "pair0-b"]


def test_stale_mirror_vetoes_planned_takeover(cluster, workload):
    cluster.run_dev("cut-link", "pair0")
    cluster.wait_for_pools(state="online", mirror_state="stale")
    result = cluster.run("takeover", "pair0-a", "--timeout", "1s", expected_status=1)
    assert "stale" in result.stderr
    assert get_owners(cluster) == ["pair0-a", "pair0-b"]

    cluster.run_dev("heal-link", "pair0")
    cluster.run("takeover", "pair0-a")
    workload.verify_contents()


@pytest.mark.cluster_settings({"detection.peer_timeout": "10m"})
def test_operator_takes_over_a_hang_that_nothing_has_detected(cluster, workload):
    cluster.run_dev("pause", "pair0-a-watchdog", "pair0-a")
    cluster.run("takeover", "pair0-a")
    assert get_owners(cluster) == ["pair0-b", "pair0-b"]
    workload.verify_contents()
    cluster.wait_for_pools(mirror_state="stale")

    cluster.run_dev("resume", "pair0-a-watchdog", "pair0-a")
    cluster.wait_for_pools(mirror_state="in_sync")


def test_all_pools_of_one_controller_move(unstarted_cluster, start_workload):
    cluster = unstarted_cluster.start("--pairs", 2, "--pools-per-controller", 2)
    workload = start_workload()
    home_owners = get_owners(cluster)
    cluster.run("takeover", "pair0-a")
    assert get_owners(cluster) == ["pair0-b"] * 4 + ["pair1-a"] * 2 + ["pair1-b"] * 2
    cluster.run("giveback", "pair0-a")
    assert get_owners(cluster) == home_owners
    workload.verify_contents()
