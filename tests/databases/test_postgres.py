import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from databases.file_system import FileSystem
from databases.postgres import Postgres, stop_pgbench
from databases.storage_faults import inject_all_faults
from harness.backup import back_up_snapshot
from harness.cluster import PAIR_NODES
from harness.gateway import Gateway
from harness.sites import (connect_sites, get_replication, parse_time, wait_for_state,
                           wait_for_update)

VOLUME_SIZE = "512M"
SNAPSHOT_COUNT = 3
IMAGES_BYTES = 32 << 20  # Of a volume that does not change.

pytestmark = pytest.mark.skipif(
    not os.access("/dev/loop-control", os.W_OK), reason="loop devices need root")


@pytest.fixture
def cluster(unstarted_cluster):
    return unstarted_cluster.start(pool_size="2G")


@pytest.fixture
def open_postgres(namespace, start_gateway):
    """A function that returns the database on the given volumes. Only one can run at a time."""

    def open_database(type_name, *volumes, gateway=None):
        gateway = gateway or start_gateway(*volumes)
        return Postgres(namespace, [
            FileSystem(namespace, type_name, gateway.get_uri(volume), Path(directory, str(index)))
            for index, volume in enumerate(volumes)])

    # The postgres user cannot enter tmp_path.
    with tempfile.TemporaryDirectory(prefix="pairstore-") as directory:
        yield open_database


@pytest.mark.parametrize("type_name", ["ext4", pytest.param("xfs", marks=pytest.mark.extended)])
def test_pgbench_loses_no_commit_through_storage_faults(cluster, open_postgres, type_name):
    cluster.compression = None  # As in a deployment.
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


def test_database_is_restored_from_a_full_and_an_incremental_backup(cluster, open_postgres,
                                                                    tmp_path):
    database = open_postgres("ext4", cluster.create_volume("records", VOLUME_SIZE))
    database.create_database()
    with database.run_until_host_crash(), database.run_pgbench() as pgbench:
        database.wait_for_commits()
        cluster.run("snapshot", "create", "records@sunday")
        database.wait_for_commits()
        count_before = database.count_commits()
        cluster.run("snapshot", "create", "records@monday")
        database.wait_for_commits()
        commit_range = range(count_before, database.count_commits())
        stop_pgbench(pgbench)
    full_path = back_up_snapshot(cluster, "records@sunday", tmp_path)
    incremental_path = back_up_snapshot(cluster, "records@monday", tmp_path, base="sunday")
    assert incremental_path.stat().st_size < full_path.stat().st_size

    with Gateway(cluster, [cluster.create_volume("restored", VOLUME_SIZE)]) as gateway:
        subprocess.run(["qemu-img", "convert", "-n", "--target-is-zero", "-O", "raw",
                        incremental_path, gateway.get_uri("restored")], check=True)
    assert open_postgres("ext4", "restored").recover_and_verify() in commit_range


def fail_owner(cluster, replication):
    """Kill the owner of the replication's pool, and wait until it is the mirror again."""
    owner = cluster.get_pool(get_replication(cluster, replication)["pool"])["current_owner"]
    cluster.run_dev("kill", owner)
    cluster.wait_for_pools(state="online",
                           current_owner="pair0-b" if owner == "pair0-a" else "pair0-a")
    cluster.run_dev("start", owner)
    cluster.wait_for_pools(mirror_state="in_sync")


@pytest.mark.parametrize("is_site_destroyed", [True, False], ids=["destroyed", "powered_off"])
def test_database_survives_the_loss_of_its_site_and_fails_back(
        unstarted_cluster, second_cluster, open_postgres, is_site_destroyed):
    options = {"pool_size": "2G", "settings": {"journal.sync": "true", "tls.mode": "always"}}
    east, west = unstarted_cluster.start(**options), second_cluster.start(**options)
    connect_sites(east, "east", west, "west", round_trip_seconds=0.08)
    volumes = [east.create_volume(name, VOLUME_SIZE) for name in ("data", "wal")]
    with Gateway(east, [east.create_volume("images", IMAGES_BYTES)]) as gateway:
        gateway.connect("images").pwrite(os.urandom(IMAGES_BYTES), 0)
    east.run("group", "create", "records", "--volume=data", "--volume=wal", "--volume=images")
    east.run("replication", "create", "records", "--group", "records", "--to", "west",
             "--every", "1s")
    commit_counts = []  # Each with a time before which all of those commits were acknowledged.

    def record_commits():
        database.wait_for_commits(commit_count=100)
        commit_count = database.count_commits()
        commit_counts.append((time.time(), commit_count))

    with Gateway(east, volumes) as gateway:
        database = open_postgres("ext4", *volumes, gateway=gateway)
        database.create_database()
        with database.run_until_host_crash(), database.run_pgbench() as pgbench:
            for site in (east, west):
                wait_for_update(west, "records")
                fail_owner(site, "records")
                record_commits()
            wait_for_update(west, "records")
            for _ in range(5):
                record_commits()
            # The site's last transactions reach no replica.
            query_time = time.time()
            lag_seconds = get_replication(east, "records")["lag_seconds"]
            west.run("remote", "remove", "east")
            record_commits()
            acknowledged_count = stop_pgbench(pgbench)
    east.run_dev("kill", *PAIR_NODES, "manager", "etcd")
    if is_site_destroyed:
        east.stop()
        shutil.rmtree(east.directory)

    point_time = parse_time(west.run_json("replication", "promote", "records")["promoted_point"])
    assert point_time >= query_time - lag_seconds - 0.001
    expected_count = max(count for count_time, count in commit_counts if count_time < point_time)
    with Gateway(west, volumes) as gateway:
        database = open_postgres("ext4", *volumes, gateway=gateway)
        promoted_count = database.recover_and_verify()
        assert expected_count <= promoted_count < acknowledged_count
        # Otherwise pgbench empties its history table.
        with database.run_until_host_crash(), database.run_pgbench("--no-vacuum") as pgbench:
            database.wait_for_commits()
            final_count = promoted_count + stop_pgbench(pgbench)

    if is_site_destroyed:
        east.start(**options)
    else:
        east.run_dev("up")
    connect_sites(east, "east", west, "west")
    connect_sites(west, "west", east, "east", round_trip_seconds=0.08)
    if not is_site_destroyed:
        assert east.run_json("replication", "reverse", "records")["diverged"]["bytes"] > 0
    wait_for_update(east, "records")
    sent_bytes = wait_for_state(west, "records", "sending")["sent_bytes"]
    used_bytes = sum(volume["used_bytes"] for volume in west.run_json("volume", "list")["volumes"])
    assert is_site_destroyed or sent_bytes <= used_bytes - IMAGES_BYTES
    assert west.run_json("replication", "reverse", "records")["diverged"] is None
    east.run("replication", "promote", "records")
    assert open_postgres("ext4", *volumes).recover_and_verify() == final_count
