"""A replica has its source's UUID, which a former replica of the destination can have too."""

import uuid

import pytest

from harness.api import ApiClient
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.hosts import register_host
from harness.native_protocol import encode_field, execute_commands
from harness.script_sites import (delete_replication, list_volumes, read_volume, start_replication,
                                  write_volume)
from harness.sites import connect_sites, get_replication
from harness.waiting import wait_until

PROTECTION_FIELD = 190
UNDELETE_VOLUME_FIELD = 1


@pytest.fixture
def east(unstarted_cluster):
    return unstarted_cluster.start(settings=STALL_TOLERANT_SETTINGS)


@pytest.fixture
def west(second_cluster, east):
    """Has the former replica `data` in the pool of pair0-a, and more free space in the other."""
    west = second_cluster.start(settings=STALL_TOLERANT_SETTINGS)
    connect_sites(east, "east", west, "west")
    write_volume(east, east.create_volume("data", "4M"), b"1" * 512)
    start_replication(east, west, "data")
    delete_replication(east, west)
    if west.run_json("volume", "show", "data")["home_owner"] != "pair0-a":
        west.run("volume", "move", "data", "--to", "pair0-a")
    west.create_volume("filler", "16M", "pair0-a", ("--reserve",))
    write_volume(east, "data", b"2" * 512)
    return west


def run_refused_command(cluster, command):
    return cluster.run(*command.split(), expected_status=1).stderr


def replicate_again(east, west):
    start_replication(east, west, "data")
    delete_replication(east, west)
    assert west.run_json("volume", "show", "data")["home_owner"] == "pair0-b"


def test_replication_waits_until_its_uuid_is_free(east, west):
    creation = "replication create records --volume data --to west --every 1s"
    west.run("volume", "rename", "data", "drill")
    assert "drill" in run_refused_command(east, creation)
    assert not get_replication(east, "records")

    # A volume also joins a replication with its group, and then the sender checks.
    east.run("group", "create", "db", "--volume", east.create_volume("log", "4M"))
    start_replication(east, west, "log")
    assert "drill" in run_refused_command(east, "replication add records --volume data")
    east.run("group", "add", "db", "--volume", "data")
    wait_until(lambda: "'drill'" in str(get_replication(east, "records")), "the source names it")
    assert "data" not in [volume["name"] for volume in list_volumes(west)]
    west.run("volume", "delete", "drill")
    wait_until(lambda: "data" in get_replication(west, "records")["volumes"], "the copy resumes")


@pytest.mark.parametrize("shares_pool", [False, True])
def test_deletion_id_selects_one_of_two_volumes_with_one_uuid(east, west, shares_pool):
    west.run("volume", "delete", "data")
    replicate_again(east, west)
    assert "has the UUID" in run_refused_command(west, "volume undelete data --as old")
    west.run("volume", "delete", "data")
    first, second = list_volumes(west, "--deleted")
    assert first["uuid"] == second["uuid"]
    if shares_pool:
        west.run("volume", "move", f"deleted.{second['deletion_id']}", "--to", "pair0-a")
        assert {volume["pool"] for volume in list_volumes(west, "--deleted")} == {first["pool"]}
    ApiClient(west).send_request("DELETE", f"/v1/deleted-volumes/{first['uuid']}",
                                 expected_status=409)

    west.run("volume", "undelete", "data")
    assert read_volume(west, "data", 512) == b"2" * 512
    west.run("volume", "delete", "data")
    west.run("volume", "undelete", "data", "--uuid", first["deletion_id"])
    assert read_volume(west, "data", 512) == b"1" * 512


def test_stored_duplicates_are_never_mapped_to_one_host(east, west):
    shared_uuid = uuid.UUID(west.run_json("volume", "show", "data")["uuid"])
    west.run("volume", "delete", "data")
    replicate_again(east, west)
    # The pool itself accepts this, as the managers of release 0.2.0 did.
    undeletion = encode_field(1, shared_uuid.bytes) + encode_field(2, "old")
    execute_commands(west, [
        encode_field(PROTECTION_FIELD, encode_field(UNDELETE_VOLUME_FIELD, undeletion))])
    west.run("catalog", "rebuild")
    register_host(west, "db1", "data")
    register_host(west, "db2", "old")
    assert "has the UUID" in run_refused_command(west, "volume map old db1")
    west.run("host", "set-group", "db1", "lab")
    assert "has the UUID" in run_refused_command(west, "volume map old lab --host-group")
    assert [volume["name"] for volume in list_volumes(west, "--host", "db1")] == ["data"]
    assert not west.run_json("volume", "show", "old").get("host_groups")
