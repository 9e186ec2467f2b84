"""Files of another installation, and exchanged files or tables, are refused and left unchanged.

Most tests also run on files that release 0.1.0 wrote, at the first start after the upgrade.
"""

import hashlib
import re
import shutil

import pytest

from harness.cluster import CONTROLLERS, SHELVES, Cluster
from harness.disk_files import (copy_file, exchange_files, exchange_tables, fill_volume,
                                get_fingerprints, has_contents)
from harness.redundancy import wait_for_redundancy
from harness.releases import FIRST_RELEASE
from harness.stored_clusters import load_cluster, make_pattern
from harness.waiting import wait_until

CONTENTS = make_pattern("db", 8 * 2**20)
POOL = "pair0-a-pool0"
SIZES = {"pool_size": "32M", "journal_size": "8M"}
CURRENT_RELEASE = "current"
only_current_release = pytest.mark.parametrize("release", [CURRENT_RELEASE])


@pytest.fixture(params=[CURRENT_RELEASE, FIRST_RELEASE])
def release(request):
    """The release that creates the test's clusters."""
    return request.param


def write_installation(cluster, kind):
    """Both kinds have the same names and secrets. The foreign one has higher epochs."""
    cluster.directory.mkdir(parents=True, exist_ok=True)
    for name in ("secret", "encryption-key"):
        (cluster.directory / name).touch(mode=0o600)
        (cluster.directory / name).write_text(hashlib.sha256(name.encode()).hexdigest())
    cluster.start(**SIZES)
    fill_volume(cluster, cluster.create_volume("db", size="8M"),
                CONTENTS[::-1] if kind == "foreign" else CONTENTS)
    for _ in range(3 if kind == "foreign" else 0):
        cluster.run("takeover", "pair0-a")
        cluster.run("giveback", "pair0-a")


def create_installation(cluster, release, kind):
    if release == CURRENT_RELEASE:
        with cluster:
            write_installation(cluster, kind)
    else:
        load_cluster(cluster, release, write_installation, kind)
    return cluster


@pytest.fixture
def stopped(unstarted_cluster, release):
    """A stopped cluster with CONTENTS in the volume db."""
    return create_installation(unstarted_cluster, release, "own")


@pytest.fixture
def foreign_directory(release, stopped, tmp_path):
    foreign = Cluster(tmp_path / "foreign" / "cluster", stopped.base_port)
    return create_installation(foreign, release, "foreign").directory


def insert_files(cluster, source_directory, pattern):
    """Replace the matching files by sparse copies, keep the originals, and return the paths."""
    paths = sorted(cluster.directory.glob(pattern))
    for path in paths:
        path.rename(f"{path}.own")
        copy_file(source_directory / path.relative_to(cluster.directory), path)
    return paths


def restore_files(cluster, paths):
    cluster.stop()
    for path in paths:
        shutil.move(f"{path}.own", path)


def start_without_waiting(cluster):
    return cluster.run_dev("up", "--timeout", "1s", expected_status=None)


def wait_for_status_text(cluster, pattern):
    wait_until(lambda: re.search(pattern, cluster.run("status").stdout), f"status has '{pattern}'")


def expect_intact_pool(cluster):
    cluster.run_dev("up")
    wait_for_redundancy(cluster)
    cluster.run_dev("kill", SHELVES[2])
    assert has_contents(cluster, "db", CONTENTS)


def test_uuids_outlast_takeovers_restarts_and_a_new_secret(stopped):
    def get_uuids():
        wait_for_redundancy(stopped)
        return [entry["uuid"] for entry in
                stopped.get_pools() + stopped.run_json("disk", "list")["disks"]]

    stopped.run_dev("up")
    stopped.run("takeover", "pair0-a")
    stopped.run("takeover", "pair0-b")
    uuids = get_uuids()
    assert "" not in uuids and len(set(uuids)) == len(uuids)
    stopped.stop()
    (stopped.directory / "secret").write_text("another secret of sufficient length")
    stopped.run_dev("up")
    assert get_uuids() == uuids


@pytest.mark.parametrize("indexes", [(0, 1), (1, 2)], ids=str)
def test_exchanged_shelves_are_refused_before_any_write(stopped, indexes):
    paths = list(stopped.directory.glob("*/*.disk"))
    fingerprints = get_fingerprints(paths)
    exchange_tables(stopped, "[[pairs.shelves]]", *indexes)
    start_without_waiting(stopped)
    for index in indexes:
        wait_for_status_text(stopped, f"{SHELVES[index]} +Not in use.*restore the order")
    stopped.wait_for_pools(state="offline")
    stopped.stop()
    assert get_fingerprints(paths) == fingerprints
    exchange_tables(stopped, "[[pairs.shelves]]", *indexes)
    expect_intact_pool(stopped)


@pytest.mark.parametrize("files", ["*", "*-mailbox", "*-log", "*-data0"])
def test_foreign_files_are_named_and_left_unchanged(stopped, foreign_directory, files):
    paths = insert_files(stopped, foreign_directory, f"{SHELVES[0]}/{files}.disk")
    fingerprints = get_fingerprints(paths)
    start_without_waiting(stopped)
    stopped.wait_for_pools(state="online", mirror_state="in_sync")
    wait_for_status_text(stopped, f"{SHELVES[0]} .*another installation.*restart the shelf")
    fill_volume(stopped, "db", CONTENTS)
    if files != "*-log":
        stopped.run("disk", "replace", f"{SHELVES[0]}/{POOL}-data0", expected_status=1)
        stopped.run("disk", "grow", expected_status=1)
    stopped.run_dev("kill", "pair0-a")
    stopped.wait_for_pools(state="online", current_owner="pair0-b")
    assert has_contents(stopped, "db", CONTENTS)
    assert get_fingerprints(paths) == fingerprints
    restore_files(stopped, paths)
    expect_intact_pool(stopped)


def test_foreign_shelf_joins_a_running_pool_only_once_it_is_emptied(stopped, foreign_directory):
    stopped.run_dev("up")
    stopped.run_dev("kill", SHELVES[0])
    paths = insert_files(stopped, foreign_directory, f"{SHELVES[0]}/*.disk")
    fingerprints = get_fingerprints(paths)
    stopped.run_dev("start", SHELVES[0])
    wait_for_status_text(stopped, f"{SHELVES[0]} +Not in use.*another installation")
    assert has_contents(stopped, "db", CONTENTS)
    stopped.run_dev("kill", SHELVES[0])
    assert get_fingerprints(paths) == fingerprints
    for path in paths:
        path.unlink()
    expect_intact_pool(stopped)


def test_two_foreign_shelves_do_not_replace_the_pool(stopped, foreign_directory):
    paths = insert_files(stopped, foreign_directory, "pair0-shelf[01]/*.disk")
    all_paths = list(stopped.directory.glob("*/*.disk"))
    fingerprints = get_fingerprints(all_paths)
    start_without_waiting(stopped)
    wait_for_status_text(stopped, "Offline.*another installation")
    assert get_fingerprints(all_paths) == fingerprints
    restore_files(stopped, paths)
    expect_intact_pool(stopped)


@pytest.mark.parametrize("other_file", [f"{SHELVES[0]}/{POOL}-data1", f"{SHELVES[1]}/{POOL}-data0",
                                        f"{SHELVES[0]}/pair0-b-pool0-data0"])
def test_exchanged_disk_files_are_named_and_left_unchanged(stopped, other_file):
    paths = [stopped.directory / f"{name}.disk"
             for name in (f"{SHELVES[0]}/{POOL}-data0", other_file)]
    exchange_files(*paths)
    fingerprints = get_fingerprints(paths)
    start_without_waiting(stopped)
    wait_for_status_text(stopped, f"{SHELVES[0]} +A disk is not in use.*is labelled as")
    assert has_contents(stopped, "db", CONTENTS)
    stopped.stop()
    assert get_fingerprints(paths) == fingerprints
    exchange_files(*paths)
    expect_intact_pool(stopped)


@pytest.mark.parametrize("change", ["reorder", "rename"])
def test_reordered_or_renamed_pools_are_refused(stopped, change):
    config = stopped.config_path.read_text()
    if change == "reorder":
        exchange_tables(stopped, "[[pairs.pools]]", 0, 1)
    else:
        stopped.config_path.write_text(config.replace(POOL, "renamed"))
    assert "belongs to another pool" in stopped.run_dev("up", expected_status=1).stderr
    stopped.stop()
    stopped.config_path.write_text(config)
    expect_intact_pool(stopped)


def test_exchanged_controller_tables_and_a_renamed_pair_are_harmless(stopped):
    exchange_tables(stopped, "[[pairs.controllers]]", 0, 1)
    config = stopped.config_path.read_text()
    stopped.config_path.write_text(config.replace('name = "pair0"', 'name = "renamed"'))
    expect_intact_pool(stopped)


def test_exchanged_journals_are_refused(stopped):
    paths = [stopped.directory / name / "journal" for name in CONTROLLERS]
    exchange_files(*paths)
    result = start_without_waiting(stopped)
    if "journal of another controller" not in result.stderr:
        wait_for_status_text(stopped, "journal of another controller")
    stopped.stop()
    exchange_files(*paths)
    expect_intact_pool(stopped)


def test_foreign_journal_is_not_replayed(release, stopped, foreign_directory):
    def has_expected_state():
        [pool] = stopped.get_pools("pair0-b")
        # A journal of 0.1.0 has no identity. If its shelf versions for this pool happen to be the
        # higher ones, it looks like the current mirror beside three restored shelves.
        if release == FIRST_RELEASE and pool["state"] == "offline":
            return pool["mirror_state"] == "in_sync" and re.search(
                "only pair0-a can rule out.*rolled back.*another installation", pool["reason"])
        return pool["state"] == "online" and pool["current_owner"] == "pair0-b"

    paths = insert_files(stopped, foreign_directory, "pair0-a/journal")
    start_without_waiting(stopped)
    wait_for_status_text(stopped, f"{POOL} .*journal.*another installation")
    wait_until(has_expected_state, "pair0-b serves its pool, unless it needs the replaced journal")
    restore_files(stopped, paths)
    expect_intact_pool(stopped)


@only_current_release
def test_cluster_file_of_another_cluster_is_refused(stopped):
    config = stopped.config_path.read_text()
    other_line = 'uuid = "00000000-0000-4000-8000-000000000001"'
    stopped.config_path.write_text(re.sub("uuid = .*", other_line, config))
    start_without_waiting(stopped)
    wait_for_status_text(stopped, "Offline.*a pool of cluster")
    stopped.stop()
    stopped.config_path.write_text(re.sub("uuid = .*", "", config))
    expect_intact_pool(stopped)
