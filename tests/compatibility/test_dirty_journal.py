"""This release replays each kind of command from the journals of each earlier release."""

import dataclasses
import hashlib

import pytest

from harness.cluster import BINARY, CONTROLLERS, SHELVES, STALL_TOLERANT_SETTINGS, WATCHDOGS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.releases import (BUILT_RELEASES, FIRST_RELEASE, LATEST_RELEASE, build_release,
                              get_release)
from harness.stored_clusters import load_cluster, make_pattern

WRITE_SIZE = 64 * 1024
VOLUMES = ("restored", "claimed", "released", "shared", "deleted", "local")
VOLUME_FIELDS = ("name", "size_bytes", "hosts", "shared", "writer", "limits")
# Release 0.1.0 has none of these.
LATER_VOLUME_FIELDS = ("uuid", "reserved", "writers", "fences")


def write_volumes(gateway, volumes, seed):
    for volume in volumes:
        handle = gateway.connect(volume)
        handle.pwrite(make_pattern(f"{volume} {seed}", WRITE_SIZE), 512)
        handle.zero(8192, 4096)
        handle.trim(8192, 32768)


def run_each_command(released, release, gateway_binary):
    def change_host(*arguments):
        if release not in BUILT_RELEASES:
            released.run("host", *arguments)
            return
        # These releases wait for a checkpoint after a revocation, and the shelves are paused.
        result = released.run("host", *arguments, expected_status=None)
        assert result.returncode == 0 or "is in effect" in result.stderr, result.stderr

    for volume in VOLUMES:
        released.create_volume(volume, size="8M")
    host = dataclasses.replace(register_host(released, "db1", *VOLUMES[:-1]), binary=gateway_binary)
    register_host(released, "db2", "claimed", "shared")
    register_host(released, "db3", "shared")
    for volume in ("shared", "released"):
        released.run("volume", "share", volume)
    released.run("volume", "unshare", "released")

    if release == LATEST_RELEASE:
        released.run("volume", "map", "shared", "db1", "--allow-duplicate-writes")

    administrator = dataclasses.replace(released, binary=gateway_binary)
    options = ["--allow-duplicate-writes"] if gateway_binary == BINARY else []
    with (Gateway(host, VOLUMES[:-1], *options) as gateway,
          Gateway(administrator, ["local"]) as local_gateway):
        write_volumes(gateway, VOLUMES[:-1], seed=1)
        write_volumes(local_gateway, ["local"], seed=1)
        released.run("snapshot", "create", "s", *(f"--volume={volume}" for volume in VOLUMES))
        write_volumes(gateway, VOLUMES[:-1], seed=2)
        write_volumes(local_gateway, ["local"], seed=2)
        released.run("snapshot", "restore", "restored@s", "--yes", expected_status=1)
        released.run("snapshot", "restore", "restored@s", "--yes", "--force")
        released.run("snapshot", "delete", "deleted@s")
        released.run("volume", "delete", "deleted", expected_status=1)
        released.run("volume", "delete", "deleted", "--force")
        released.run("volume", "claim", "claimed", "--host", "db2")
        released.run("volume", "release", "released")
        # Only 0.1.0 restores these under their writers without --force.
        for snapshot in ("shared@s", "local@s"):
            released.run("snapshot", "restore", snapshot, "--yes",
                         expected_status=0 if release == FIRST_RELEASE else 1)
        released.run("volume", "unmap", "shared", "db1")
        write_volumes(local_gateway, ["local"], seed=3)

    released.run("volume", "clone", "clone", "--from", "claimed@s")
    released.run("volume", "resize", "clone", "--size", "16M")
    released.run("volume", "limit", "clone", "--iops", "5000")
    change_host("rotate", "db2", "--output", released.directory.parent / "rotated.toml")
    if release != FIRST_RELEASE:
        released.run("volume", "map", "shared", "db2", "--allow-duplicate-writes")
        released.run("volume", "reserve", "clone")
        released.run("volume", "unfence", "released", "db1")
    change_host("set-nqn", "db2", "--nqn", "nqn.2014-08.org.example:db2")
    change_host("delete", "db3")


def read_pool_state(view, release):
    volumes = view.run_json("volume", "list")["volumes"]
    snapshots = view.run_json("snapshot", "list")["snapshots"]
    names = [volume["name"] for volume in volumes]
    names += [f"{snapshot['volume']}@{snapshot['name']}" for snapshot in snapshots]
    with Gateway(view, names, "--read-only") as gateway:
        digests = {name: hashlib.sha256(gateway.connect(name).pread(2 * WRITE_SIZE, 0)).hexdigest()
                   for name in names}
    fields = VOLUME_FIELDS + (() if release == FIRST_RELEASE else LATER_VOLUME_FIELDS)
    return {"volumes": [{field: volume[field] for field in fields} for volume in volumes],
            "digests": digests, "hosts": view.run_json("host", "list")["hosts"]}


def select_fields(actual, expected):
    """Return actual without the fields that later releases have added to those of expected."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {key: select_fields(actual.get(key), value) for key, value in expected.items()}
    if isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        return list(map(select_fields, actual, expected))
    return actual


def journal_each_command(released, gateway_kind):
    """A later gateway is one of the next release that can talk to the pool."""
    release = get_release(released)
    later_binary = BINARY if release in BUILT_RELEASES else build_release() / "pairstore"
    released.start(settings={**STALL_TOLERANT_SETTINGS, "checkpoint.interval": "1h"})
    # The mirror still commits each record, but no checkpoint can remove one from the journals.
    released.run_dev("pause", *SHELVES)
    run_each_command(released, release,
                     released.binary if gateway_kind == "own-gateway" else later_binary)
    state = read_pool_state(released, release)
    released.run_dev("pause", *WATCHDOGS, *CONTROLLERS)
    released.run_dev("kill", *WATCHDOGS, *CONTROLLERS, *SHELVES)
    return state


@pytest.mark.parametrize("gateway_kind", ["own-gateway", "later-gateway"])
def test_each_command_is_replayed_with_its_original_result(unstarted_cluster, release,
                                                           gateway_kind):
    def verify_state():
        state = read_pool_state(cluster, release)
        assert state["digests"] == expected_state["digests"]
        assert select_fields(state, expected_state) == expected_state

    cluster = unstarted_cluster
    expected_state = load_cluster(cluster, release, journal_each_command, gateway_kind)
    cluster.run_dev("up")
    verify_state()
    cluster.run("takeover", "pair0-a")
    verify_state()
