"""The real programs of the last two releases beside this release's."""

import dataclasses
import random
import subprocess

import nbd
import pytest

from harness.cluster import (COMMAND_TIMEOUT_SECONDS, CONTROLLERS, PAIR_NODES, SHELF_LOG_SETTINGS,
                             SHELVES)
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.journal_loss import delete_journals
from harness.releases import BUILT_RELEASES, LATEST_RELEASE, make_release_view

pytestmark = pytest.mark.parametrize("built_release", BUILT_RELEASES)

MAX_PAUSE_SECONDS = 15
ARCHIVE_CONTENTS = random.Random(1).randbytes(4 * 2**20)


def list_nvme_identities(cluster, volumes):
    identities = [cluster.run_json("nvme", "device", volume) for volume in volumes]
    return [(entry["nqn"], entry["uuid"], entry["nsid"]) for entry in identities]


def fail_over_and_verify(cluster, writers):
    cluster.wait_for_pools(state="online", mirror_state="in_sync", takeover_possible=True)
    for controller in CONTROLLERS:
        cluster.run("takeover", controller)
        for writer in writers:
            writer.wait_for_progress()
    cluster.wait_for_pools(mirror_state="in_sync", takeover_possible=True)
    cluster.run_dev("kill", "pair0-a")
    for writer in writers:
        writer.wait_for_progress()
        writer.verify_contents()
        assert writer.longest_pause_seconds < MAX_PAUSE_SECONDS


@pytest.mark.parametrize("is_crash", [False, True], ids=["clean-stop", "dirty-journals"])
def test_loaded_pair_upgrades_under_its_gateways(unstarted_cluster, released, start_writer,
                                                 is_crash):
    volumes = [released.create_volume(f"{name}-data", controller=name) for name in CONTROLLERS]
    with Gateway(released, [released.create_volume("archive")]) as gateway:
        gateway.connect("archive").pwrite(ARCHIVE_CONTENTS, 0)
    released.run("snapshot", "create", "before", "--volume", "archive")
    released.run("volume", "clone", "copy", "--from", "archive@before")
    writers = [start_writer(released, volumes[0]),
               start_writer(register_host(released, "db1", volumes[1]), volumes[1])]
    nvme_identities = list_nvme_identities(released, [*volumes, "copy"])

    if is_crash:
        released.run_dev("kill", *PAIR_NODES)
    released.stop()
    cluster = unstarted_cluster
    cluster.run_dev("up")

    assert list_nvme_identities(cluster, [*volumes, "copy"]) == nvme_identities
    fail_over_and_verify(cluster, writers)
    names = ["archive", "archive@before", "copy"]
    with Gateway(cluster, names) as gateway:
        for name in names:
            assert gateway.connect(name).pread(len(ARCHIVE_CONTENTS), 0) == ARCHIVE_CONTENTS


@pytest.mark.parametrize("kind", ["registered", "cluster-file"])
def test_released_hosts_use_a_new_cluster(cluster, built_release, release_directory, start_writer,
                                          kind):
    volumes = [cluster.create_volume(name) for name in ("records", "log")]
    host = make_release_view(
        register_host(cluster, "db1", *volumes) if kind == "registered" else cluster, built_release)
    example = subprocess.run([release_directory / "append_records", host.config_path, "log"],
                             input="first\nsecond\n", capture_output=True, text=True,
                             timeout=COMMAND_TIMEOUT_SECONDS)
    assert example.stdout.endswith("2 of 2 records are intact\n"), example.stderr
    fail_over_and_verify(cluster, [start_writer(host, "records")])


def test_new_gateway_attaches_before_the_pair_is_upgraded(unstarted_cluster, released,
                                                          start_writer):
    host = register_host(released, "db1", released.create_volume("records"))
    writer = start_writer(dataclasses.replace(host, binary=unstarted_cluster.binary), "records")
    released.stop()
    unstarted_cluster.run_dev("up")
    fail_over_and_verify(unstarted_cluster, [writer])


def test_release_refuses_an_upgraded_pool(unstarted_cluster, released, start_writer):
    cluster = unstarted_cluster
    writer = start_writer(released, released.create_volume("records"))
    released.stop()
    cluster.run_dev("up")
    cluster.wait_for_pools(mirror_state="in_sync")  # The resync raises the feature level.
    writer.wait_for_progress()
    writer.stop_load()
    cluster.stop()

    released.run_dev("up", "--timeout", "3s", expected_status=1)
    released.stop()
    cluster.run_dev("up")
    writer.verify_contents()


def upgrade_and_lose_journals(cluster):
    cluster.run_dev("start", *SHELVES, *CONTROLLERS)
    cluster.wait_for_pools(state="online", mirror_state="in_sync")
    assert all(pool["journal_used_bytes"] > 0 for pool in cluster.get_pools())
    cluster.run_dev("kill", *CONTROLLERS, *SHELVES)
    delete_journals(cluster, CONTROLLERS)
    cluster.run_dev("throttle", *SHELVES, "--rate", "0")
    cluster.run_dev("start", "pair0-b", *SHELVES[1:])
    cluster.continue_without("pair0-a")
    cluster.wait_for_pools(state="online")


def test_upgraded_pair_survives_the_loss_of_both_journals(unstarted_cluster, unstarted_released,
                                                          built_release, start_writer):
    # Release 6cec25df has only the disk log. test_fifth_level_journal.py covers local logs.
    log_settings = SHELF_LOG_SETTINGS if built_release == LATEST_RELEASE else {}
    released = unstarted_released.start(settings={
        "giveback.automatic": False, "checkpoint.interval": "1h", "journal.sync": True,
        **log_settings})
    volumes = [released.create_volume(f"{name}-data", controller=name) for name in CONTROLLERS]
    released.run_dev("throttle", *SHELVES, "--rate", "4K")  # No checkpoint ends the dirty journals.
    writers = [start_writer(released, volume) for volume in volumes]
    for writer in writers:
        writer.stop_load()
    released.run_dev("kill", *PAIR_NODES)
    upgrade_and_lose_journals(unstarted_cluster)
    for writer in writers:
        writer.verify_contents()


@pytest.mark.parametrize("is_crash", [False, True], ids=["clean-stop", "dirty-journals"])
def test_claims_and_fences_still_exclude_writers(unstarted_cluster, released, is_crash):
    cluster = unstarted_cluster
    volumes = [released.create_volume(name) for name in ("taken", "local")]
    fenced_host, holder, other_host = (
        register_host(released, name, *volumes) for name in ("db1", "db2", "db3"))
    with (Gateway(fenced_host, ["taken"]) as fenced_gateway,
          Gateway(released, ["local"]) as local_gateway):
        fenced_handle = fenced_gateway.connect("taken")
        fenced_handle.pwrite(b"a" * 512, 0)
        with Gateway(holder, ["taken"], "--force") as holder_gateway:
            if is_crash:
                released.run_dev("kill", *PAIR_NODES)
            released.stop()
            cluster.run_dev("up")
            cluster.wait_for_pools(mirror_state="in_sync")

            for volume, gateway in zip(volumes, (holder_gateway, local_gateway)):
                with pytest.raises(AssertionError, match=f"'{volume}' is attached for writing"):
                    Gateway(dataclasses.replace(other_host, binary=cluster.binary), [volume])
                gateway.connect(volume).pwrite(b"b" * 512, 0)
        with pytest.raises(nbd.Error):
            fenced_handle.pwrite(b"c" * 512, 0)
    upgraded_host = dataclasses.replace(fenced_host, binary=cluster.binary)
    with pytest.raises(AssertionError, match="volume unfence"):
        Gateway(upgraded_host, ["taken"])
    cluster.run("volume", "unfence", "taken", "db1")
    with Gateway(upgraded_host, ["taken"]) as gateway:
        assert gateway.connect("taken").pread(512, 0) == b"b" * 512
