"""Replication between two clusters, through the command line."""

import json
import subprocess

import pytest

from cluster.test_api import OPERATIONS, fill_path, validate_content
from harness.api import ApiClient
from harness.cluster import CONTROLLERS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.iscsi_initiator import create_iscsi_host
from harness.nvme_initiator import SECTOR_SIZE, SUCCESS, NvmeInitiator, wait_for_path
from harness.sites import connect_sites, get_replication, wait_for_state, wait_for_update
from harness.waiting import wait_until
from harness.writer import VerifyingWriter

SETTINGS = {"journal.sync": "true", "tls.mode": "always"}


@pytest.fixture
def east(unstarted_cluster):
    return unstarted_cluster.start(settings=SETTINGS)


@pytest.fixture
def west(second_cluster, east):
    second_cluster.start(settings=SETTINGS)
    connect_sites(east, "east", second_cluster, "west")
    return second_cluster


def write_volume(cluster, name, contents=None, write_count=200):
    """Return what the volume then holds, given that it has held contents."""
    with Gateway(cluster, [name]) as gateway:
        writer = VerifyingWriter(gateway.connect(name), seed=(cluster.directory.name, write_count))
        if contents is not None:
            writer.expected_contents[:] = contents
        writer.write_batch(write_count)
        writer.handle.shutdown()
        return bytes(writer.expected_contents)


def has_contents(cluster, name, contents):
    with Gateway(cluster, [name], "--read-only") as gateway:
        return gateway.connect(name).pread(len(contents), 0) == contents


def run_refused_command(cluster, command):
    return cluster.run(*command.split(), expected_status=1).stderr


def start_replication(east, west):
    contents = write_volume(east, east.create_volume("data"))
    east.run("replication", "create", "records", "--volume", "data", "--to=west", "--every=1s")
    wait_for_update(west, "records")
    return contents


def test_failover_and_failback(east, west):
    common = start_replication(east, west)
    assert east.run_json("remote", "list")["remotes"][0]["tls"]
    assert "is a replica" in run_refused_command(west, "volume resize data --size 1G")
    assert west.run_json("replication", "test", "records")["clones"] == ["data-test"]
    assert "already exists" in run_refused_command(west, "replication test records")
    write_volume(west, "data-test", common)
    register_host(west, "db1")
    west.run("volume", "map", "data", "db1")

    assert "recovery point 20" in west.run("replication", "promote", "records").stdout
    assert (west.run_json("volume", "show", "data")["uuid"]
            == east.run_json("volume", "show", "data")["uuid"])
    promoted = write_volume(west, "data", common, write_count=10)
    diverged = write_volume(east, "data", common, write_count=11)
    assert "has promoted" in wait_for_state(east, "records", "two_sources")["reason"]
    assert "Replication records is" in east.run("status", expected_status=None).stdout

    connect_sites(west, "west", east, "east")
    wait_for_state(west, "records", "two_sources")
    assert "--undo-promotion" in run_refused_command(west, "replication reverse records")
    reversal = east.run_json("replication", "reverse", "records")
    assert has_contents(east, f"data@{reversal['diverged']['snapshot']}", diverged)
    wait_for_update(east, "records")
    assert wait_for_state(west, "records", "sending")["sent_bytes"] < 1 << 20

    with Gateway(west, ["data"]):
        assert "attached for writing" in run_refused_command(west, "replication reverse records")
    promoted = write_volume(west, "data", promoted, write_count=12)
    assert west.run_json("replication", "reverse", "records")["diverged"] is None
    east.run("replication", "promote", "records")
    assert has_contents(east, "data", promoted)
    wait_for_update(west, "records")
    assert "was promoted at its recovery point" in west.run("events", "--type=replication").stdout


def test_promotion_names_the_reservation_that_it_ends(east, west):
    east.create_volume("data", "32M")
    east.run("replication", "create", "records", "--volume", "data", "--to=west", "--every=1s")
    wait_for_update(west, "records")
    west.run("volume", "reserve", "data")
    pool_name = west.run_json("volume", "show", "data")["pool"]
    [pool] = [pool for pool in west.get_pools() if pool["name"] == pool_name]
    west.run("volume", "create", "other", "--size", pool["capacity_bytes"] - (16 << 20),
             "--reserve", "--beside", "data")

    assert "ended the reservations of data" in west.run("replication", "promote", "records").stdout
    assert not west.run_json("volume", "show", "data")["reserved"]
    assert west.run_json("volume", "show", "other")["reserved"]
    wait_until(lambda: "volume data has ended" in west.run("events", "--type=space").stdout,
               "the event is recorded")


def test_source_cannot_delete_the_history_of_the_destination(east, west):
    contents = start_replication(east, west)
    west.run("schedule", "create", "daily", "--volume", "data", "--every", "1d", "--keep", 7,
             "--lock", "7d")
    [snapshot] = wait_until(lambda: [
        entry["name"] for entry in west.run_json("snapshot", "list")["snapshots"]
        if "schedule" in entry][:1], "the schedule has run")
    assert "is in replication" in run_refused_command(east, "volume delete data --force --purge")
    write_volume(east, "data", contents, write_count=300)
    wait_for_update(west, "records")
    east.run("replication", "delete", "records")
    east.run("volume", "delete", "data", "--purge")
    assert has_contents(west, f"data@{snapshot}", contents)
    assert "already exists" in run_refused_command(west, "volume create data --size 1M")
    attachment = subprocess.run(west.make_command("attach", "data", "--socket", "nbd.sock"),
                                cwd=west.directory, capture_output=True, text=True, timeout=60)
    assert attachment.returncode == 1 and "is a replica" in attachment.stderr


def test_nvme_host_of_the_destination_is_served_only_after_the_promotion(east, west):
    contents = start_replication(east, west)
    pool = west.get_pool(get_replication(west, "records")["pool"])
    initiator = NvmeInitiator(west, "db1", "data")
    subsystem = next(entry for entry in west.run_json("nvme", "list")["subsystems"]
                     if entry["pool"] == pool["name"])
    path = wait_for_path(subsystem["addresses"][CONTROLLERS.index(pool["current_owner"])],
                         subsystem["nqn"], initiator.nqn)
    [namespace_id] = path.list_namespace_ids()
    assert path.read_namespace_uuid(namespace_id) == east.run_json("volume", "show", "data")["uuid"]
    assert path.read_sector(namespace_id).status != SUCCESS
    assert path.write_sector(namespace_id, b"a") != SUCCESS
    west.run("replication", "promote", "records")
    assert path.read_sector(namespace_id).data == contents[:SECTOR_SIZE]
    assert path.write_sector(namespace_id, b"a") == SUCCESS


def test_replica_has_a_wwid_of_its_own(east, west):
    start_replication(east, west)
    wwids = []
    for site in (east, west):
        host = create_iscsi_host(site, "db1")
        site.run("volume", "map", "data", "db1")
        [entry] = site.run_json("iscsi", "list", "--host", "db1")["luns"]
        lun = host.find_lun("data")
        session = host.log_in(0)
        page = session.execute(lun, bytes([0x12, 1, 0x83, 0, 255, 0]), read_size=255).data
        session.close()
        assert entry["wwid"] == "3" + page[8:24].hex()
        wwids.append(entry["wwid"])
    assert wwids[0] != wwids[1]


def test_credential_is_rotated_revoked_and_never_logged(east, west):
    start_replication(east, west)
    secret = json.loads((east.directory / "west.json").read_text())["secret"]
    west.run("remote", "export", "east", "--output", east.directory / "west.json", "--rotate")
    assert "refuses the credential" in wait_for_state(east, "records", "interrupted")["reason"]
    east.run("remote", "add", "west", "--file", east.directory / "west.json")
    wait_for_update(west, "records")
    west.run("remote", "remove", "east")
    wait_for_state(east, "records", "interrupted")
    assert west.run_json("remote", "list")["remotes"] == []
    for path in (*east.directory.glob("manager/*"), *east.directory.glob("log/*")):
        assert not path.is_file() or secret.encode() not in path.read_bytes(), path


def test_wrong_commands_are_refused_with_the_cause(east, west, tmp_path):
    for cluster in (east, west):
        cluster.create_volume("data")
    east.create_volume("far", controller="pair0-b")
    (tmp_path / "other").write_text("{}")
    create = "replication create records --every 1s --volume data"
    for cluster, command, expected_text in [
        (east, f"{create} --to north", "remote add north"),
        (east, f"{create} --to west --volume far", "pool"),
        (east, f"{create} --to west", "has a volume named 'data'"),
        (east, "replication promote records", "does not exist"),
        (east, f"remote add north --file {tmp_path}/other", "not from 'pairstore remote export'"),
        (east, f"remote add north --file {tmp_path}/missing", "cannot read"),
        (west, f"remote add east --file {east.directory}/west.json", "this cluster itself"),
        (west, f"remote export east --output {tmp_path}/other", "exists and is not"),
        (west, "remote remove north", "does not exist"),
    ]:
        assert expected_text in run_refused_command(cluster, command), command
    assert get_replication(east, "records") == get_replication(west, "records") == {}


def test_responses_match_the_description(unstarted_cluster, second_cluster):
    east, west = unstarted_cluster.start(), second_cluster.start()

    def send_request(cluster, method, path, name, body=None):
        operation = OPERATIONS[method, path]
        if body is not None:
            validate_content(body, operation["requestBody"])
        response = ApiClient(cluster).send_request(method, fill_path(path, name), body)
        validate_content(response, operation["responses"]["200"])
        return response

    credential = send_request(west, "POST", "/v1/remotes/{name}/credential", "east", {})
    send_request(east, "PUT", "/v1/remotes/{name}", "west", credential)
    for name in ("data", "log"):
        east.create_volume(name)
    send_request(east, "POST", "/v1/replications", "",
                 {"name": "records", "remote": "west", "volumes": ["data"], "interval_seconds": 1})
    wait_for_update(west, "records")
    for cluster, method, suffix, body in [
        (east, "POST", "/add", {"volumes": ["log"]}),
        (east, "POST", "/remove", {"volumes": ["log"]}),
        (west, "POST", "/test", {"suffix": "-drill"}), (east, "POST", "/reverse", {"force": True}),
        (west, "POST", "/promote", None), (west, "GET", "", None), (west, "DELETE", "", None),
    ]:
        send_request(cluster, method, "/v1/replications/{name}" + suffix, "records", body)
    for path in ("/v1/remotes", "/v1/replications", "/v1/volumes", "/v1/snapshots", "/v1/status"):
        send_request(east, "GET", path, "")
    send_request(east, "DELETE", "/v1/remotes/{name}", "west")


def test_name_of_an_arriving_replica_is_refused_in_other_pools(east, west):
    write_volume(east, east.create_volume("data"))
    # The first copy takes minutes at this rate.
    east.run("replication", "create", "records", "--volume", "data", "--to", "west",
             "--every", "1h", "--max-bandwidth", "4K")
    # The replica is in one of the pools. That pool itself refuses the end of the copy.
    errors = []
    for controller in CONTROLLERS:
        result = west.run("volume", "create", "data", "--size", "1M", "--controller", controller,
                          expected_status=None)
        errors.append(result.stderr)
        if result.returncode == 0:
            west.run("volume", "delete", "data", "--purge")
    assert any("'records', which is copying a volume named 'data'" in error for error in errors)


def test_remote_of_forty_pairs_is_added(east, west):
    path = east.directory / "west.json"
    credential = json.loads(path.read_text())
    credential["pairs"] = [
        {"controllers": [{"name": f"pair{pair}-{side}", "host": "127.0.0.1", "port": 7000}
                         for side in "ab"],
         "pools": [f"pair{pair}-{side}-pool{index}" for side in "ab" for index in range(4)]}
        for pair in range(40)]
    path.write_text(json.dumps(credential))
    east.run("remote", "add", "west", "--file", path)
    assert len(east.run_json("remote", "list")["remotes"][0]["pools"]) == 320


def test_pair_with_a_first_copy_is_removed_only_after_the_copy_has_left(east, second_cluster):
    west = second_cluster.start("--pairs", 2, settings=SETTINGS)
    path = east.directory / "west.json"
    west.run("remote", "export", "east", "--output", path, "--pair", "pair1")
    east.run("remote", "add", "west", "--file", path)
    write_volume(east, east.create_volume("data"))
    # The first copy takes minutes at this rate.
    east.run("replication", "create", "records", "--volume", "data", "--to", "west",
             "--every", "1h", "--max-bandwidth", "4K")
    west.run("pair", "drain", "pair1")
    assert "first copy of replication 'records'" in run_refused_command(west, "pair remove pair1")
    west.run("replication", "delete", "records")
    west.run("pair", "remove", "pair1")
    connect_sites(east, "east", west, "west")
    wait_until(lambda: get_replication(west, "records").get("pool", "").startswith("pair0"),
               "the first copy has begun in the remaining pair")
