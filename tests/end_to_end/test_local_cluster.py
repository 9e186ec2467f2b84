"""The life cycle of a `pairstore dev` cluster."""

import stat
import subprocess
from pathlib import Path

import pytest

from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS
from harness.ports import listen_on_port

NODES = CONTROLLERS + WATCHDOGS + SHELVES


def get_process_ids(cluster):
    return [cluster.get_process_id(node) for node in NODES]


def is_running(process_id):
    return Path(f"/proc/{process_id}/cwd").exists()  # False for a zombie.


def test_up_creates_the_documented_files_and_is_idempotent(cluster):
    assert stat.S_IMODE((cluster.directory / "secret").stat().st_mode) == 0o600
    assert all((cluster.directory / node / "journal").exists() for node in CONTROLLERS)
    assert all(list((cluster.directory / node).glob("*.disk")) for node in SHELVES)
    assert [pool["mirror_state"] for pool in cluster.get_pools()] == ["in_sync", "in_sync"]
    process_ids = get_process_ids(cluster)
    cluster.start()
    assert get_process_ids(cluster) == process_ids
    assert all(map(is_running, process_ids))


@pytest.mark.parametrize("is_paused", [False, True])
def test_down_and_up_keep_the_data(cluster, workload, is_paused):
    process_ids = get_process_ids(cluster)
    if is_paused:
        cluster.run_dev("pause", *NODES)
    cluster.stop()
    assert not any(map(is_running, process_ids))
    assert all(pool["state"] == "offline" and pool["reason"] for pool in cluster.get_pools())
    cluster.run_dev("up")
    workload.verify_contents()


def test_up_applies_settings_to_a_running_cluster(cluster, workload):
    process_ids = get_process_ids(cluster)
    cluster.run_dev("up", "--set", "checkpoint.interval=250MS", "--set", "giveback.automatic=false")
    assert 'interval = "250ms"' in cluster.config_path.read_text()
    assert "automatic = false" in cluster.config_path.read_text()
    assert not any(map(is_running, process_ids))
    workload.verify_contents()


def test_up_refuses_invalid_changes_without_stopping_the_cluster(cluster):
    config_text = cluster.config_path.read_text()
    process_ids = get_process_ids(cluster)
    for option, value, expected_text in [
        ("--pairs", 2, "from 1 to 2"),
        ("--pools-per-controller", 2, "from 1 to 2"),
        ("--pool-size", "1G", "from 512M to 1G"),
        ("--journal-size", "64M", "from 32M to 64M"),
        ("--set", "detection.peer_timeout=1ms", "detection.heartbeat_interval"),
    ]:
        assert expected_text in cluster.run_dev("up", option, value, expected_status=1).stderr
    assert cluster.config_path.read_text() == config_text
    assert all(map(is_running, process_ids))


@pytest.mark.parametrize("port_offset, node", [(1, "pair0-a"), (13, "pair0-shelf2")])
def test_up_reports_a_taken_port_and_cleans_up(unstarted_cluster, base_port, port_offset, node):
    cluster = unstarted_cluster
    with listen_on_port(base_port + port_offset):
        options = ["--base-port", base_port, "--journal-size", "8M"]
        result = cluster.run_dev("up", *options, expected_status=1)
    assert f"{node} failed to start" in result.stderr
    assert str(base_port + port_offset) in result.stderr
    assert not list(cluster.directory.glob("run/*"))
    cluster.start()


def test_stale_pid_file_does_not_signal_another_process(cluster):
    cluster.run_dev("kill", "pair0-a")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        (cluster.directory / "run" / "pair0-a.pid").write_text(f"{unrelated_process.pid}\n")
        cluster.run_dev("kill", "pair0-a")
        assert "not running" in cluster.run_dev("pause", "pair0-a", expected_status=1).stderr
        cluster.stop()
        assert unrelated_process.poll() is None
        cluster.run_dev("up")
        assert cluster.get_process_id("pair0-a") != unrelated_process.pid


def test_unknown_names_are_refused_before_any_signal(cluster):
    for arguments in [
        ("kill", "pair0-a", "pair0-c"),
        ("start", "pair0-c"),
        ("cut-link", "pair7"),
        ("throttle", "--rate", "1M", "pair0-b"),
    ]:
        assert f"'{arguments[-1]}'" in cluster.run_dev(*arguments, expected_status=1).stderr
    for command in ("takeover", "giveback", "test-alert", "controller", "shelf", "watchdog"):
        assert "'pair0-c'" in cluster.run(command, "pair0-c", expected_status=1).stderr
    assert all(map(is_running, get_process_ids(cluster)))


def test_down_needs_no_valid_cluster_file(cluster):
    process_ids = get_process_ids(cluster)
    cluster.config_path.write_text("[")
    cluster.stop()
    assert not any(map(is_running, process_ids))


def test_second_instance_of_a_node_is_refused(cluster, workload):
    assert "in use" in cluster.run("controller", "pair0-a", expected_status=1).stderr
    workload.verify_contents()
