"""The checks of test_upgrade.py, on the stored data of the releases before the previous one."""

import pytest

from compatibility.test_upgrade import (fail_over_and_verify, list_nvme_identities,
                                        upgrade_and_lose_journals)
from harness.cluster import CONTROLLERS, PAIR_NODES, SHELVES
from harness.disk_files import has_contents, write_contents
from harness.gateway import Gateway
from harness.hosts import get_host_view, register_host
from harness.releases import (FIRST_RELEASE, SECOND_RELEASE, STORED_RELEASES, THIRD_RELEASE,
                              get_release)
from harness.stored_clusters import load_cluster, make_pattern
from harness.units import MIB

CONTENT_SIZE = 4 * MIB
SETTINGS = {"giveback.automatic": False, "checkpoint.interval": "1h"}
STOP_KINDS = ("clean-stop", "dirty-journals")
VOLUMES = [f"{controller}-data" for controller in CONTROLLERS]


def write_pattern(view, volume):
    with Gateway(view, [volume]) as gateway:
        write_contents(gateway.connect(volume), make_pattern(volume, CONTENT_SIZE))


def write_volumes(released, stop_kind):
    released.start(pool_size="128M", settings=SETTINGS)
    write_pattern(released, released.create_volume("archive"))
    released.run("snapshot", "create", "before", "--volume", "archive")
    released.run("volume", "clone", "copy", "--from", "archive@before")
    for volume, controller in zip(VOLUMES, CONTROLLERS):
        released.create_volume(volume, controller=controller)
    write_pattern(released, VOLUMES[0])
    write_pattern(register_host(released, "db1", VOLUMES[1]), VOLUMES[1])
    identities = list_nvme_identities(released, [*VOLUMES, "copy"])
    if stop_kind == "dirty-journals":
        assert all(pool["journal_used_bytes"] > 0 for pool in released.get_pools())
        released.run_dev("kill", *PAIR_NODES)
    return identities


@pytest.mark.parametrize("release", STORED_RELEASES)
@pytest.mark.parametrize("stop_kind", STOP_KINDS)
def test_pair_keeps_its_data_and_identities(unstarted_cluster, release, start_writer, stop_kind):
    cluster = unstarted_cluster
    identities = load_cluster(cluster, release, write_volumes, stop_kind)
    cluster.run_dev("up")

    assert list_nvme_identities(cluster, [*VOLUMES, "copy"]) == list(map(tuple, identities))
    fail_over_and_verify(cluster, [start_writer(cluster, cluster.create_volume("new"))])
    for name in ("archive", "archive@before", "copy"):
        assert has_contents(cluster, name, make_pattern("archive", CONTENT_SIZE))
    for view, volume in zip((cluster, get_host_view(cluster, "db1")), VOLUMES):
        assert has_contents(view, volume, make_pattern(volume, CONTENT_SIZE))


def write_without_checkpoint(released):
    # The cluster file of 0.1.0 lacks journal.sync, so the upgrade turns it on.
    is_first_release = get_release(released) == FIRST_RELEASE
    released.start(pool_size="128M",
                   settings=SETTINGS | ({} if is_first_release else {"journal.sync": True}))
    for volume, controller in zip(VOLUMES, CONTROLLERS):
        released.create_volume(volume, controller=controller)
    released.run_dev("throttle", *SHELVES, "--rate", "4K")
    for volume in VOLUMES:
        write_pattern(released, volume)
    released.run_dev("kill", *PAIR_NODES)


@pytest.mark.parametrize("release", STORED_RELEASES)
def test_upgraded_pair_survives_the_loss_of_both_journals(unstarted_cluster, release):
    cluster = unstarted_cluster
    load_cluster(cluster, release, write_without_checkpoint)
    cluster.run("certificates", "create")
    upgrade_and_lose_journals(cluster)
    cluster.run_dev("start", "etcd", "manager")
    for volume in VOLUMES:
        assert has_contents(cluster, volume, make_pattern(volume, CONTENT_SIZE))


def claim_and_fence(released, stop_kind):
    released.start(pool_size="128M", settings=SETTINGS)
    volumes = [released.create_volume(name) for name in ("taken", "local")]
    fenced_host, holder, _ = (
        register_host(released, name, *volumes) for name in ("db1", "db2", "db3"))
    with (Gateway(fenced_host, ["taken"]) as fenced_gateway,
          Gateway(released, ["local"]) as local_gateway):
        fenced_gateway.connect("taken").pwrite(b"a" * 512, 0)
        with Gateway(holder, ["taken"], "--force") as holder_gateway:
            holder_gateway.connect("taken").pwrite(b"b" * 512, 0)
            for gateway in (fenced_gateway, local_gateway, holder_gateway):
                gateway.process.kill()
    if stop_kind == "dirty-journals":
        released.run_dev("kill", *PAIR_NODES)


@pytest.mark.parametrize("release", [SECOND_RELEASE, THIRD_RELEASE])
@pytest.mark.parametrize("stop_kind", STOP_KINDS)
def test_claims_and_fences_still_exclude_writers(unstarted_cluster, release, stop_kind):
    cluster = unstarted_cluster
    load_cluster(cluster, release, claim_and_fence, stop_kind)
    cluster.run_dev("up")
    cluster.wait_for_pools(mirror_state="in_sync")

    for volume in ("taken", "local"):
        with pytest.raises(AssertionError, match=f"'{volume}' is attached for writing"):
            Gateway(get_host_view(cluster, "db3"), [volume])
    fenced_host = get_host_view(cluster, "db1")
    with pytest.raises(AssertionError, match="volume unfence"):
        Gateway(fenced_host, ["taken"])
    cluster.run("volume", "release", "taken")
    cluster.run("volume", "unfence", "taken", "db1")
    with Gateway(fenced_host, ["taken"]) as gateway:
        assert gateway.connect("taken").pread(512, 0) == b"b" * 512
