"""What a persistent reservation means for gateways, snapshots, clones and moves."""

import struct

import nbd
import pytest

from harness.cluster import CONTROLLERS
from harness.iscsi_clients import (GOOD, RESERVATION_CONFLICT, SECTOR_SIZE, IscsiHost,
                                   MultipathDevice, make_block_cdb)
from harness.gateway import Gateway
from harness.waiting import wait_until

REGISTER, RESERVE = 0, 1
WRITE_EXCLUSIVE = 1


@pytest.fixture
def hosts(cluster):
    cluster.run("volume", "create", "data", "--size", "64M", "--controller", "pair0-a", "--shared")
    hosts = [IscsiHost.register(cluster, name) for name in ("db1", "db2")]
    for host in hosts:
        cluster.run("volume", "map", "data", host.name, "--allow-duplicate-writes")
    return hosts


def reserve_volume(host):
    device = MultipathDevice(host, "data")
    for action, key, action_key in [(REGISTER, 0, 7), (RESERVE, 7, 0)]:
        cdb = struct.pack(">BBB2xIx", 0x5f, action, WRITE_EXCLUSIVE, 24)
        assert device.execute(cdb, struct.pack(">QQ8x", key, action_key)).status == GOOD
    device.log_out()


def get_reservation(cluster, volume="data"):
    return cluster.run_json("volume", "show", volume)["persistent_reservation"]


def test_gateway_writes_fail_until_the_reservation_is_cleared(cluster, hosts):
    with Gateway(cluster, ["data"], "--allow-duplicate-writes") as gateway:
        handle = gateway.connect("data")
        handle.pwrite(b"a" * SECTOR_SIZE, 0)
        reserve_volume(hosts[0])
        assert "db1 with key 0x7" in cluster.run("volume", "show", "data").stdout
        with pytest.raises(nbd.Error):
            handle.pwrite(b"b" * SECTOR_SIZE, 0)
        assert handle.pread(SECTOR_SIZE, 0) == b"a" * SECTOR_SIZE
        cluster.run("volume", "clear-persistent-reservation", "data")
        handle.pwrite(b"c" * SECTOR_SIZE, 0)
        assert handle.pread(SECTOR_SIZE, 0) == b"c" * SECTOR_SIZE


def test_reservation_survives_restore_move_and_restart_but_is_not_cloned(cluster, hosts):
    cluster.run("snapshot", "create", "before", "--volume", "data")
    reserve_volume(hosts[0])
    expected = get_reservation(cluster)
    assert expected["type"] == "write_exclusive"
    cluster.run("snapshot", "create", "after", "--volume", "data")
    cluster.run("volume", "clone", "copy", "--from", "data@after")
    assert get_reservation(cluster, "copy")["registrations"] == []
    restore = ["snapshot", "restore", "before", "--volume", "data", "--yes"]
    for command in (restore, ["volume", "delete", "data"]):
        assert "persistent reservation" in cluster.run(*command, expected_status=1).stderr
    cluster.run(*restore, "--force")
    assert get_reservation(cluster) == expected
    move = ["volume", "move", "data", "--to", "pair0-b-pool0"]
    wait_until(lambda: cluster.run(*move, expected_status=None).returncode == 0, "it moves")
    cluster.run_dev("kill", *CONTROLLERS)
    cluster.run_dev("start", *CONTROLLERS)
    cluster.wait_for_pools(state="online", takeover_possible=True)
    assert get_reservation(cluster) == expected
    cdb = make_block_cdb(0x8a, 0, SECTOR_SIZE)
    assert [MultipathDevice(host, "data").execute(cdb, bytes(SECTOR_SIZE)).status
            for host in hosts] == [GOOD, RESERVATION_CONFLICT]
