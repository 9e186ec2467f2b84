"""`audit list` shows who did what on all managers and controllers."""

import json
import socket

import pytest

from cluster.test_manager_failures import start_second_manager
from harness.api import ApiClient, get_address
from harness.cluster import POOL, STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.ports import reserve_ports
from harness.redundancy import wait_for_redundancy
from harness.tokens import create_operator, get_token
from harness.waiting import wait_until

SECRET_PRINCIPAL = "(cluster secret)"
pytestmark = pytest.mark.cluster_settings(STALL_TOLERANT_SETTINGS)


def list_records(view, *options):
    return json.loads(view.run("audit", "list", "--json", *options,
                               expected_status=None).stdout)["records"]


def wait_for_record(view, node, principal, action):
    def find_record():
        return next((record for record in list_records(view, "--principal", principal)
                     if record["node"] == node and action in record["action"]), None)

    return wait_until(find_record, f"{node} has recorded '{action}' by {principal}")


@pytest.mark.parametrize("principal", ["alice", SECRET_PRINCIPAL])
def test_commands_that_go_to_the_nodes_are_recorded_with_their_operator(cluster, principal):
    reader = create_operator(cluster, "read-only")
    view = create_operator(cluster, "alice", "administrator") if principal == "alice" else cluster
    disk = cluster.list_disks()[0]["name"]
    for line, node, action in [
        (f"disk fail {disk}", "pair0-a", "fail data disk 0 of pair0-shelf0"),
        (f"disk replace {disk}", "pair0-a", "install data disk 0 of pair0-shelf0"),
        (f"disk scrub {POOL}", "pair0-a", "scrub"),
        ("disk grow", "pair0-a", "grow the data disks of pair0-shelf0"),
        ("takeover pair0-b", "pair0-b", "hand the pool to the partner"),
        ("rolling-restart", "pair0-b", "restart the controller"),
    ]:
        if "replace" not in line:
            wait_for_redundancy(cluster)
        view.run(*line.split())
        record = wait_for_record(reader, node, principal, action)
        assert record["command"].endswith(line) and "error" not in record
        assert record["user"].endswith(f"@{socket.gethostname()}")
    view.run("loss", "discard", POOL, "--yes", expected_status=1)
    assert wait_for_record(reader, "pair0-a", principal, "accepting data loss")["error"]
    assert list_records(reader, "--principal", "read-only") == []


def test_automatic_takeover_and_accepted_loss_are_recorded(cluster):
    with Gateway(cluster, [cluster.create_volume("data", "1M")]) as gateway:
        handle = gateway.connect("data")
        wait_for_redundancy(cluster)
        cluster.run_dev("kill", "pair0-b")
        wait_for_record(cluster, "pair0-a", "pair0-a", "takeover at epoch")
        handle.pwrite(b"1" * 512, 0)
    cluster.run_dev("kill", "pair0-a")
    cluster.run_dev("start", "pair0-b")
    cluster.run("takeover", "pair0-a", "--accept-data-loss")
    wait_for_record(cluster, "pair0-b", SECRET_PRINCIPAL, "take over, accepting data loss")
    assert "the records of pair0-a are missing" in cluster.run(
        "audit", "list", expected_status=1).stderr


def test_reads_of_snapshots_are_recorded_once_for_each_reader(cluster):
    cluster.create_volume("data", "1M")
    cluster.run("snapshot", "create", "monday", "--volume", "data")
    readers = {"db1": register_host(cluster, "db1", "data", "data@monday"),
               "token.backup": create_operator(cluster, "backup"), SECRET_PRINCIPAL: cluster}
    for principal, view in readers.items():
        for _ in range(2):
            with Gateway(view, ["data@monday"]) as gateway:
                gateway.connect("data@monday").pread(512, 0)
        wait_for_record(cluster, "pair0-a", principal, "read the snapshot data@monday")
    with Gateway(readers["db1"], ["data"]) as gateway:
        gateway.connect("data").pread(512, 0)
    assert len(list_records(cluster, "--text", "read the snapshot")) == len(readers)


def test_records_of_all_managers_are_merged_filtered_and_paged(cluster):
    with reserve_ports() as port:
        start_second_manager(cluster, port)
        alice = create_operator(cluster, "alice", "operator")
        api = ApiClient(cluster, get_token(alice))
        for index in range(6):
            api.address = get_address(cluster, "managers", index % 2)
            api.send_request("POST", "/v1/volumes", {"name": f"db{index}", "size_bytes": 512})
        records = list_records(alice, "--principal", "alice", "--since", "1h")
        assert [record["body"]["name"] for record in records] == [f"db{i}" for i in range(6)]
        assert len({record["node"] for record in records}) == 2
        assert records == list_records(cluster, "--principal", "alice")
        assert list_records(alice, "--text", '"db3"') == [records[3]]
        assert list_records(alice, "--since", records[4]["time"], "--text", "alice") == records[4:]
        assert list_records(alice, "--until", "1h") == []

        page = alice.run_json("audit", "list", "--principal", "alice", "--limit", 4)
        assert (page["records"], page["truncated"]) == (records[2:], True)
        page = alice.run_json("audit", "list", "--principal", "alice",
                              "--until", records[2]["time"])
        assert (page["records"], page["truncated"]) == (records[:2], False)
        alice.run("audit", "list", "--since", "yesterday", expected_status=2)
        api.send_request("GET", "/v1/audit?since=yesterday", expected_status=400)


def test_text_of_a_client_cannot_forge_lines_or_reveal_a_credential(cluster):
    api = ApiClient(cluster, get_token(create_operator(cluster, "mallory", "operator")))
    body = {"principal": "alice", "nested": [{"secret": "hidden"}]}
    api.send_request("POST", "/v1/volumes", body, 400,
                     {"Pairstore-Command": "a%0Ab%1B[2J%FF", "Pairstore-User": "root%0A"})
    assert list_records(cluster, "--principal", "alice") == []
    header, line = cluster.run("audit", "list", "--principal", "mallory").stdout.splitlines()
    assert header.split() == ["TIME", "NODE", "PRINCIPAL", "USER", "ACTION"]
    assert "\x1b" not in line and "hidden" not in line and "failed: " in line


def test_pages_keep_records_of_equal_time_together(cluster):
    for node in ("manager", "pair0-a"):
        with (cluster.directory / node / "audit.log").open("a") as log:
            for index, second in enumerate((1, 2, 2, 3)):
                log.write(f'{{"time":"2020-01-01T00:00:0{second}.000000Z",'
                          f'"action":"paged {node} {index}"}}\n')
    for limit in (1, 2, 3, 5):
        actions, options = [], ()
        while True:
            page = cluster.run_json("audit", "list", "--text", "paged", "--limit", limit, *options)
            actions += [record["action"] for record in page["records"]]
            if not page["truncated"]:
                break
            options = ("--until", page["records"][0]["time"])
        assert len(actions) == len(set(actions)) == 8
