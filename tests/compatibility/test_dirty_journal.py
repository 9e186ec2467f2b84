"""This release replays each kind of command from the journals of each earlier release."""

import dataclasses
import random

import pytest

from harness.cluster import CONTROLLERS, SHELVES, STALL_TOLERANT_SETTINGS, WATCHDOGS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.releases import FIRST_RELEASE

WRITE_SIZE = 64 * 1024
VOLUMES = ("restored", "claimed", "released", "shared", "deleted", "local")
VOLUME_FIELDS = ("name", "size_bytes", "hosts", "shared", "writer", "limits")
# Release 0.1.0 has none of these.
LATER_VOLUME_FIELDS = ("uuid", "reserved", "writers", "fences")


def write_volumes(gateway, volumes, seed):
    for volume in volumes:
        handle = gateway.connect(volume)
        handle.pwrite(random.Random(f"{volume} {seed}").randbytes(WRITE_SIZE), 512)
        handle.zero(8192, 4096)
        handle.trim(8192, 32768)


def run_each_command(released, release, gateway_binary):
    for volume in VOLUMES:
        released.create_volume(volume, size="8M")
    host = dataclasses.replace(register_host(released, "db1", *VOLUMES[:-1]), binary=gateway_binary)
    register_host(released, "db2", "claimed", "shared")
    register_host(released, "db3", "shared")
    for volume in ("shared", "released"):
        released.run("volume", "share", volume)
    released.run("volume", "unshare", "released")

    administrator = dataclasses.replace(released, binary=gateway_binary)
    with Gateway(host, VOLUMES[:-1]) as gateway, Gateway(administrator, ["local"]) as local_gateway:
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
    released.run("host", "rotate", "db2", "--output", released.directory.parent / "rotated.toml")
    if release != FIRST_RELEASE:
        released.run("volume", "map", "shared", "db2", "--allow-duplicate-writes")
        released.run("volume", "reserve", "clone")
        released.run("volume", "unfence", "released", "db1")
    released.run("host", "set-nqn", "db2", "--nqn", "nqn.2014-08.org.example:db2")
    released.run("host", "delete", "db3")


def read_pool_state(released, release):
    volumes = released.run_json("volume", "list")["volumes"]
    fields = VOLUME_FIELDS + (() if release == FIRST_RELEASE else LATER_VOLUME_FIELDS)
    snapshots = released.run_json("snapshot", "list")["snapshots"]
    names = [volume["name"] for volume in volumes]
    names += [f"{snapshot['volume']}@{snapshot['name']}" for snapshot in snapshots]
    with Gateway(released, names, "--read-only") as gateway:
        contents = {name: gateway.connect(name).pread(2 * WRITE_SIZE, 0) for name in names}
    return ([{field: volume[field] for field in fields} for volume in volumes], contents,
            released.run("host", "list").stdout)


@pytest.mark.parametrize("is_gateway_released", [True, False], ids=["released", "new-gateway"])
def test_each_command_is_replayed_with_its_original_result(unstarted_cluster, unstarted_released,
                                                           release, is_gateway_released):
    cluster, released = unstarted_cluster, unstarted_released
    released.start(settings={**STALL_TOLERANT_SETTINGS, "checkpoint.interval": "1h"})
    # The mirror still commits each record, but no checkpoint can remove one from the journals.
    released.run_dev("pause", *SHELVES)
    run_each_command(released, release, released.binary if is_gateway_released else cluster.binary)
    expected_state = read_pool_state(released, release)
    released.run_dev("pause", *WATCHDOGS, *CONTROLLERS)
    released.run_dev("kill", *WATCHDOGS, *CONTROLLERS, *SHELVES)
    released.stop()

    cluster.run_dev("up")
    assert read_pool_state(released, release) == expected_state
    cluster.run("takeover", "pair0-a")
    assert read_pool_state(released, release) == expected_state
