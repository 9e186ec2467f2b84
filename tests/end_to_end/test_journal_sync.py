"""Which clusters have journal.sync, and what a change of the setting does."""

import subprocess
import tempfile
import tomllib

import pytest

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.journal_loss import lose_journals


def read_journal_sync(path):
    return tomllib.loads(path.read_text())["journal"]["sync"]


def test_dev_up_survives_the_loss_of_both_journals(unstarted_cluster, start_workload):
    cluster = unstarted_cluster
    cluster.run_dev("up", "--base-port", cluster.base_port, "--pool-size", "512M",
                    "--journal-size", "32M")
    workload = start_workload()
    lose_journals(cluster)
    cluster.run_dev("up")
    workload.verify_contents()


def test_dev_up_says_if_sync_is_off(cluster):
    assert read_journal_sync(cluster.config_path) is False
    assert "journal.sync is false" in cluster.run_dev("up").stdout


def test_cluster_file_without_the_setting_has_sync(cluster, workload):
    cluster.stop()
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace("[journal]\nsync = false\n", ""))
    assert "journal.sync" not in cluster.run_dev("up").stdout
    workload.wait_for_progress()
    lose_journals(cluster)
    cluster.run_dev("up")
    workload.verify_contents()


def test_disabling_sync_after_the_loss_does_not_roll_back(unstarted_cluster, start_workload):
    cluster = unstarted_cluster.start(settings={"journal.sync": "true"})
    assert read_journal_sync(cluster.config_path) is True
    workload = start_workload()
    lose_journals(cluster)
    # The mailbox, not the setting, says that the disk log is complete.
    cluster.run_dev("up", "--set", "journal.sync=false")
    workload.verify_contents()


def test_enabling_sync_after_the_loss_does_not_roll_back(cluster):
    cluster.wait_for_pools(mirror_state="in_sync")
    lose_journals(cluster)
    result = cluster.run_dev(
        "up", "--set", "journal.sync=true", "--timeout", "3s", expected_status=1)
    assert "--accept-data-loss" in result.stderr


def test_new_pools_use_local_logs(unstarted_cluster):
    cluster = unstarted_cluster.start(settings={"journal.sync": "true"})
    cluster.wait_for_pools(log_location="controllers")
    assert "log =" not in cluster.config_path.read_text()  # Release 6cec25df would refuse it.


@pytest.mark.parametrize("controller", ["pair0-a", "pair0-b"])
def test_local_log_on_tmpfs_never_replaces_a_device(unstarted_cluster, controller):
    file_system = subprocess.check_output(
        ["stat", "--file-system", "--format=%T", unstarted_cluster.directory], text=True)
    if file_system.strip() == "tmpfs":
        pytest.skip("the shelves are on tmpfs too")
    directory = unstarted_cluster.resources.enter_context(
        tempfile.TemporaryDirectory(dir="/dev/shm"))
    (unstarted_cluster.directory / controller).symlink_to(directory)
    cluster = unstarted_cluster.start(settings={**STALL_TOLERANT_SETTINGS, "journal.sync": "true"})
    cluster.run("bench", "--duration=1s", "--rate=100", "--size=1M")
    assert [pool["log_location"] for pool in cluster.get_pools()] == ["shelves"] * 2
