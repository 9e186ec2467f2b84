"""`pair resize-journal`."""

import shutil
import subprocess

import pytest

from harness.cluster import CONTROLLERS, SHELVES, STALL_TOLERANT_SETTINGS
from harness.namespace import Namespace
from harness.redundancy import wait_for_repair
from harness.tokens import create_operator
from harness.waiting import wait_until
from harness.writer import MEBIBYTE, VerifyingWriter

COMMAND = ("pair", "resize-journal", "pair0")


@pytest.fixture
def cluster(unstarted_cluster):
    return unstarted_cluster.start(pool_size="64M", journal_size="16M",
                                   settings={**STALL_TOLERANT_SETTINGS, "journal.sync": "true"})


@pytest.fixture
def writers(cluster, start_gateway):
    """One for each pool, with running load."""
    volumes = [cluster.create_volume(name, "8M", controller=name) for name in CONTROLLERS]
    started = [VerifyingWriter(start_gateway(name).connect(name), seed=name) for name in volumes]
    for writer in started:
        writer.start_load()
        writer.wait_for_progress()
    return started


def set_journal_size(cluster, size_mib):
    cluster.edit_config("^journal_size = .*", f'journal_size = "{size_mib}M"')


def check_journal_size(cluster, size_mib):
    cluster.wait_for_pools(takeover_possible=True,
                           journal_size_bytes=size_mib * MEBIBYTE // 2 - 4096)
    for controller in CONTROLLERS:
        journals = {path.name: path.stat().st_size
                    for path in (cluster.directory / controller).glob("journal*")}
        assert journals == {"journal": size_mib * MEBIBYTE}


def verify_after_crash(cluster, writers):
    for writer in writers:
        writer.wait_for_progress()
    cluster.run_dev("kill", *CONTROLLERS)
    cluster.run_dev("start", *CONTROLLERS)
    for writer in writers:
        writer.wait_for_progress()
        writer.verify_contents()


def test_journal_grows_and_shrinks_under_load(cluster, writers):
    for size_mib in (40, 8):
        set_journal_size(cluster, size_mib)
        wait_until(lambda: "pair resize-journal" in cluster.run("status").stdout, "status notes it")
        assert "pair resize-journal" in cluster.run("rolling-restart", expected_status=1).stderr
        cluster.run(*COMMAND)
        check_journal_size(cluster, size_mib)
    print("the longest pauses in seconds:", [writer.longest_pause_seconds for writer in writers])
    verify_after_crash(cluster, writers)


def test_interrupted_resize_is_finished_by_the_command(cluster, writers):
    set_journal_size(cluster, 24)
    with subprocess.Popen(cluster.make_command(*COMMAND), stderr=subprocess.PIPE,
                          text=True) as command:
        assert any("pausing the hosts" in line for line in command.stderr)
        # Any number of pools may have been sealed by now.
        cluster.run_dev("kill", *CONTROLLERS)
        command.kill()
    cluster.run_dev("start", *CONTROLLERS)
    cluster.run(*COMMAND)
    check_journal_size(cluster, 24)
    verify_after_crash(cluster, writers)


def test_controller_replaces_a_journal_of_the_former_size(cluster, writers, tmp_path):
    journal_path = cluster.directory / "pair0-b" / "journal"
    shutil.copy(journal_path, tmp_path / "former-journal")
    set_journal_size(cluster, 24)
    cluster.run(*COMMAND)
    cluster.run("takeover", "pair0-b")
    cluster.stop_node("pair0-b")
    shutil.copy(tmp_path / "former-journal", journal_path)
    cluster.run_dev("start", "pair0-b")
    wait_until(lambda: journal_path.stat().st_size == 24 * MEBIBYTE, "the journal is replaced")
    check_journal_size(cluster, 24)
    verify_after_crash(cluster, writers)


def test_resize_is_refused_without_a_new_journal_file(cluster, writers):
    (cluster.directory / "pair0-b" / "journal.resized" / "obstacle").mkdir(parents=True)
    set_journal_size(cluster, 24)
    assert "pair0-b cannot create its new journal" in cluster.run(
        *COMMAND, expected_status=1).stderr
    cluster.wait_for_pools(takeover_possible=True, journal_size_bytes=8 * MEBIBYTE - 4096)
    verify_after_crash(cluster, writers)


def test_log_disk_from_a_smaller_setting_grows_to_the_ring(cluster, writers):
    set_journal_size(cluster, 4)
    cluster.run_dev("kill", SHELVES[0])
    shutil.rmtree(cluster.directory / SHELVES[0])
    cluster.run_dev("start", SHELVES[0])
    wait_for_repair(cluster)
    log_sizes = [path.stat().st_size for path in cluster.directory.glob("*shelf0/*-log.disk")]
    assert len(log_sizes) == 2 and min(log_sizes) >= 8 * MEBIBYTE

    cluster.run_dev("kill", SHELVES[1], "pair0-a")
    for writer in writers:
        writer.wait_for_progress()
        writer.verify_contents()


def test_operators_token_restarts_no_node(cluster):
    set_journal_size(cluster, 24)
    refusal = create_operator(cluster, "operator").run(*COMMAND, expected_status=1).stderr
    assert "administrator" in refusal and "restarting" not in refusal


@pytest.mark.parametrize("nodes, size_mib, expected_text", [
    (SHELVES, 600, "the log disk of pair0-shelf0 has only"),
    (CONTROLLERS, 160, "its local logs need")], ids=["sparse-shelves", "local-logs"])
def test_size_that_does_not_fit_is_refused(unstarted_cluster, nodes, size_mib, expected_text):
    namespace = Namespace()
    unstarted_cluster.resources.callback(namespace.close)
    cluster = unstarted_cluster.with_prefix(namespace.command_prefix)
    for node in (*CONTROLLERS, *SHELVES):
        (cluster.directory / node).mkdir()
        namespace.run("mount", "-t", "tmpfs", "-o", f"size={250 if node in nodes else 2000}M",
                      "tmpfs", str(cluster.directory / node), input_text="")
    cluster.start(pool_size="32M", journal_size="16M", settings={
        **STALL_TOLERANT_SETTINGS, "journal.sync": "true", "journal.log": "controllers"})
    cluster.wait_for_pools(log_location="controllers")
    set_journal_size(cluster, size_mib)
    assert expected_text in cluster.run(*COMMAND, expected_status=1).stderr
    cluster.wait_for_pools(takeover_possible=True, journal_size_bytes=8 * MEBIBYTE - 4096)
    cluster.run("bench", "--size=8M", "--duration=200ms")
