"""This release replays the local logs and the catalog commands of feature level 5."""

import hashlib

import pytest

from compatibility.test_dirty_journal import select_fields
from harness.cluster import CONTROLLERS, SHELVES, STALL_TOLERANT_SETTINGS, WATCHDOGS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.journal_loss import delete_journals
from harness.releases import LATEST_RELEASE
from harness.stored_clusters import make_pattern

pytestmark = pytest.mark.parametrize("built_release", [LATEST_RELEASE])

WRITE_SIZE = 64 * 1024
LISTINGS = {
    "volume list": ("volumes", ("name", "uuid", "size_bytes", "hosts", "labels", "reserved",
                                "compression", "fences")),
    "volume list --deleted": ("volumes", ("name", "uuid", "size_bytes")),
    "snapshot list": ("snapshots", ("volume", "name")),
    "group list": ("groups", ("name", "volumes")),
    "schedule list": ("schedules", ("name", "volumes")),
}
COMMANDS = """
    group create records --volume data --volume log
    snapshot create locked --group records --lock 1h
    volume label data tier=gold
    host set-group db1 pharmacy
    host set-group db2 pharmacy
    volume map log pharmacy --host-group
    volume map undeleted pharmacy --host-group
    volume clone copy --from data@locked
    volume refresh copy --from data@locked --yes
    volume rename copy renamed
    volume delete log
    volume undelete log --as journal
    volume delete undeleted
    host leave-group db2
    volume undelete undeleted
    volume delete twice
    volume create twice --size 2M --controller pair0-a
    volume delete twice
    volume undelete twice
    volume delete purged
    volume purge purged
    volume delete deleted
    group remove records --volume data
"""


def read_catalog(view):
    catalog = {
        command: [{field: entry.get(field) for field in fields}
                  for entry in view.run_json(*command.split())[key]]
        for command, (key, fields) in LISTINGS.items()}
    names = [volume["name"] for volume in catalog["volume list"]]
    names += [f"{snapshot['volume']}@{snapshot['name']}" for snapshot in catalog["snapshot list"]]
    with Gateway(view, names, "--read-only") as gateway:
        catalog["digests"] = {
            name: hashlib.sha256(gateway.connect(name).pread(WRITE_SIZE, 0)).hexdigest()
            for name in names}
    return catalog


@pytest.mark.parametrize("is_power_loss", [False, True], ids=["journals", "local-logs"])
def test_catalog_commands_are_replayed_with_their_original_results(
        unstarted_cluster, unstarted_released, is_power_loss):
    cluster, released = unstarted_cluster, unstarted_released
    released.compression = None
    released.start(settings={**STALL_TOLERANT_SETTINGS, "checkpoint.interval": "1h",
                             "journal.sync": True})
    released.wait_for_pools(log_location="controllers", takeover_possible=True)
    for name in ("db1", "db2"):
        register_host(released, name)
    released.run_dev("throttle", *SHELVES, "--rate", "4K")  # No checkpoint empties the journals.
    volumes = [released.create_volume(name, "1M")
               for name in ("data", "log", "undeleted", "twice", "purged", "deleted")]
    with Gateway(released, volumes) as gateway:
        for volume in volumes:
            handle = gateway.connect(volume)
            handle.pwrite(make_pattern(volume, WRITE_SIZE), 0)
            handle.shutdown()
    for command in COMMANDS.strip().splitlines():
        released.run(*command.split())
    expected_catalog = read_catalog(released)
    assert released.get_pool()["journal_used_bytes"] > len(volumes) * WRITE_SIZE
    released.run_dev("pause", *WATCHDOGS, *CONTROLLERS)
    released.run_dev("kill", *WATCHDOGS, *CONTROLLERS, *SHELVES)
    released.run_dev("throttle", *SHELVES, "--rate", "0")
    released.stop()
    if is_power_loss:
        delete_journals(cluster, CONTROLLERS)

    cluster.run_dev("up")
    assert select_fields(read_catalog(cluster), expected_catalog) == expected_catalog
    cluster.wait_for_pools(mirror_state="in_sync", takeover_possible=True)
    cluster.run("takeover", "pair0-a")
    assert select_fields(read_catalog(cluster), expected_catalog) == expected_catalog
    cluster.run("volume", "undelete", "deleted")
    with Gateway(cluster, ["deleted"], "--read-only") as gateway:
        contents = gateway.connect("deleted").pread(WRITE_SIZE, 0)
    assert contents == make_pattern("deleted", WRITE_SIZE)
