"""Disk files that are restored from an old copy, without the rest of their shelf."""

import random
import subprocess

import pytest

from harness.cluster import CONTROLLERS, SHELF_LOG_SETTINGS, SHELVES
from harness.disk_files import copy_file, fill_volume, has_contents
from harness.journal_loss import delete_journals
from harness.redundancy import wait_for_redundancy
from harness.waiting import wait_until

CONTENTS = random.Random(1).randbytes(16 * 2**20)
POOL = "pair0-a-pool0"


@pytest.fixture
def cluster(request, unstarted_cluster):
    marker = request.node.get_closest_marker("cluster_settings")
    cluster = unstarted_cluster.start(
        pool_size="32M", journal_size="8M",
        settings={"journal.sync": True, **(marker.args[0] if marker else {})})
    fill_volume(cluster, cluster.create_volume("db", size="16M"), CONTENTS[::-1])
    return cluster


def save_files(cluster, pattern, suffix=".old"):
    paths = sorted(cluster.directory.glob(pattern))
    for path in paths:
        copy_file(path, path.with_suffix(suffix))
    return paths


def restore_files(paths, suffix=".old"):
    for path in paths:
        copy_file(path.with_suffix(suffix), path)


def wait_for_rollback_events(cluster, count):
    wait_until(lambda: cluster.run("events").stdout.count("was rolled back") >= count,
               f"{count} rollbacks are reported")


def expect_full_redundancy(cluster):
    wait_for_redundancy(cluster)
    cluster.stop()
    cluster.run_dev("up")
    cluster.run_dev("kill", SHELVES[1])
    assert has_contents(cluster, "db", CONTENTS)


@pytest.mark.parametrize("disks", ["data0", "data*"])
@pytest.mark.parametrize("stopped_nodes", ["shelf", "all", "none"])
def test_rolled_back_data_disks_are_rebuilt(cluster, disks, stopped_nodes):
    paths = save_files(cluster, f"{SHELVES[0]}/{POOL}-{disks}.disk")
    fill_volume(cluster, "db", CONTENTS)
    if stopped_nodes == "none":
        # The labels come last, so that no rebuild runs during the copy.
        for path in paths:
            for range_options in (["skip=2", "seek=2"], ["count=2"]):
                subprocess.run(["dd", f"if={path.with_suffix('.old')}", f"of={path}", "bs=4K",
                                "conv=notrunc", "status=none", *range_options], check=True)
    else:
        if stopped_nodes == "all":
            cluster.stop()
        else:
            cluster.run_dev("kill", SHELVES[0])
        restore_files(paths)
        cluster.run_dev("up")
    wait_for_rollback_events(cluster, len(paths))
    expect_full_redundancy(cluster)


def test_file_that_is_replaced_under_an_idle_shelf_is_reported(cluster):
    paths = save_files(cluster, f"{SHELVES[0]}/{POOL}-data0.disk")
    fill_volume(cluster, "db", CONTENTS)
    restore_files(paths)
    cluster.wait_for_pools("pair0-a", failed_disk_count=1)
    wait_until(lambda: "was removed" in cluster.get_node(SHELVES[0])["reason"], "status says why")
    cluster.run("disk", "replace", f"{SHELVES[0]}/{POOL}-data0")
    expect_full_redundancy(cluster)


def test_rollback_beyond_parity_waits_for_the_right_files(cluster):
    pattern = f"pair0-shelf[01]/{POOL}-data*.disk"
    paths = save_files(cluster, pattern)
    fill_volume(cluster, "db", CONTENTS)
    cluster.run_dev("kill", *SHELVES[:2])
    save_files(cluster, pattern, ".new")
    restore_files(paths)
    cluster.run_dev("start", *SHELVES[:2])
    wait_until(lambda: cluster.run("disk", "list", expected_status=None).stdout.count(
        "rolled_back") == len(paths), "all disks are shown as rolled back")
    cluster.run_dev("kill", *SHELVES[:2])
    restore_files(paths, ".new")
    cluster.run_dev("start", *SHELVES[:2])
    expect_full_redundancy(cluster)


@pytest.mark.cluster_settings(SHELF_LOG_SETTINGS)
def test_rolled_back_log_disks_are_detected(cluster):
    # Two of the three log disks are being written.
    paths = save_files(cluster, f"pair0-shelf[01]/{POOL}-log.disk")

    def read_mailbox_labels():
        return [(path.parent / f"{POOL}-mailbox.disk").read_bytes()[:8192] for path in paths]

    old_labels = read_mailbox_labels()
    fill_volume(cluster, "db", CONTENTS)
    index = wait_until(lambda: [index for index, label in enumerate(read_mailbox_labels())
                                if label != old_labels[index]], "a shelf has marked its log")[0]
    cluster.stop()
    restore_files([paths[index]])
    cluster.run_dev("up")
    wait_until(lambda: "log.disk was rolled back" in cluster.read_logs()[SHELVES[index]],
               "the shelf reports the rollback")
    expect_full_redundancy(cluster)


@pytest.mark.parametrize("journal_state", ["old", "old_without_mirror", "empty"])
@pytest.mark.parametrize("restored, current", [CONTROLLERS, CONTROLLERS[::-1]])
def test_one_current_journal_exposes_the_rollback_of_all_other_nodes(cluster, restored, current,
                                                                     journal_state):
    if journal_state == "old_without_mirror":
        cluster.run_dev("kill", current)
        cluster.wait_for_pools(state="online", current_owner=restored, mirror_state="stale")
    cluster.stop()
    patterns = ["*/*.disk", f"{restored}/journal"]
    paths = [path for pattern in patterns for path in save_files(cluster, pattern)]
    cluster.run_dev("up")
    fill_volume(cluster, "db", CONTENTS)
    cluster.wait_for_pools(mirror_state="in_sync")
    cluster.stop()
    for pattern in patterns:
        save_files(cluster, pattern, ".new")
    restore_files(paths)
    if journal_state == "empty":
        delete_journals(cluster, [restored])

    def count_refusals():
        [pool] = cluster.get_pools("pair0-a")
        assert pool["state"] == "offline"
        return pool["reason"].count(f"{SHELVES[0]} is empty or rolled back")

    cluster.run_dev("start", *SHELVES, current)
    wait_until(count_refusals, f"{current} refuses the shelves")
    cluster.run_dev("start", restored)
    wait_until(lambda: count_refusals() == 2, "both controllers refuse the shelves")
    cluster.stop()
    restore_files(paths, ".new")
    cluster.run_dev("up")
    assert has_contents(cluster, "db", CONTENTS)
