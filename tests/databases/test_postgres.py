import os
import tempfile
from pathlib import Path

import pytest

from databases.file_system import FileSystem
from databases.postgres import Postgres, stop_pgbench
from databases.storage_faults import inject_all_faults

VOLUME_SIZE = "512M"
SNAPSHOT_COUNT = 3

pytestmark = pytest.mark.skipif(
    not os.access("/dev/loop-control", os.W_OK), reason="loop devices need root")


@pytest.fixture
def cluster(unstarted_cluster):
    return unstarted_cluster.start(pool_size="2G")


@pytest.fixture
def open_postgres(namespace, start_gateway):
    """A function that returns the database on the given volumes. Only one can run at a time."""

    def open_database(type_name, *volumes):
        gateway = start_gateway(*volumes)
        return Postgres(namespace, [
            FileSystem(namespace, type_name, gateway.get_uri(volume), Path(directory, str(index)))
            for index, volume in enumerate(volumes)])

    # The postgres user cannot enter tmp_path.
    with tempfile.TemporaryDirectory(prefix="pairstore-") as directory:
        yield open_database


@pytest.mark.parametrize("type_name", ["ext4", pytest.param("xfs", marks=pytest.mark.extended)])
def test_pgbench_loses_no_commit_through_storage_faults(cluster, open_postgres, type_name):
    database = open_postgres(type_name, cluster.create_volume("records", VOLUME_SIZE))
    database.create_database()
    with database.run_until_host_crash(), database.run_pgbench() as pgbench:
        inject_all_faults(cluster, database.wait_for_commits)
        acknowledged_count = stop_pgbench(pgbench)
    assert database.recover_and_verify() == acknowledged_count


@pytest.mark.extended
@pytest.mark.parametrize("type_name", ["ext4", "xfs"])
def test_clone_of_a_two_volume_snapshot_is_a_consistent_database(cluster, open_postgres, type_name):
    volumes = [cluster.create_volume(name, VOLUME_SIZE) for name in ("data", "wal")]
    database = open_postgres(type_name, *volumes)
    database.create_database()
    commit_ranges = {}
    with database.run_until_host_crash(), database.run_pgbench() as pgbench:
        for snapshot in (f"backup{index}" for index in range(SNAPSHOT_COUNT)):
            database.wait_for_commits()
            count_before = database.count_commits()
            cluster.run("snapshot", "create", snapshot, "--volume", "data", "--volume", "wal")
            database.wait_for_commits()
            commit_ranges[snapshot] = range(count_before, database.count_commits())
        acknowledged_count = stop_pgbench(pgbench)

    for snapshot, commit_range in commit_ranges.items():
        for volume in volumes:
            cluster.run("volume", "clone", f"{volume}-{snapshot}", "--from", f"{volume}@{snapshot}")
        clone = open_postgres(type_name, *(f"{volume}-{snapshot}" for volume in volumes))
        assert clone.recover_and_verify() in commit_range
    assert database.recover_and_verify() == acknowledged_count
