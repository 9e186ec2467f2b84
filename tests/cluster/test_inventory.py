"""Labels, filters, pages, host groups and renames."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.api import ApiClient
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.journal_loss import stop_controllers
from harness.tokens import create_operator

pytestmark = pytest.mark.cluster_settings({"journal.sync": "true", **STALL_TOLERANT_SETTINGS})


def run_lines(cluster, *lines):
    for line in lines:
        cluster.run(*line.split())


def get_error(cluster, line, expected_status=1):
    return cluster.run(*line.split(), expected_status=expected_status).stderr


def list_names(cluster, kind, options=""):
    return [entry["name"] for entry in cluster.run_json(kind, "list", *options.split())[f"{kind}s"]]


def get_mappings(cluster, volume):
    return {host["name"]: host["read_only"]
            for host in cluster.run_json("volume", "show", volume)["hosts"]}


def test_labels_survive_a_takeover_a_move_a_deletion_and_a_restart(cluster):
    cluster.create_volume("data", "1M")
    register_host(cluster, "db1")
    for kind, name in (("volume", "data"), ("host", "db1")):
        run_lines(cluster, f"{kind} label {name} site=east tier=gold old=1",
                  f"{kind} label {name} tier=silver old= absent=")
        assert "neither KEY=VALUE" in get_error(cluster, f"{kind} label {name} site", 2)
        assert "invalid" in get_error(cluster, f"{kind} label {name} site=a,b")
        assert "invalid" in get_error(cluster, f"{kind} label {name} =a")
        excess = " ".join(f"key{index}=1" for index in range(15))
        assert "limit" in get_error(cluster, f"{kind} label {name} {excess}")
        assert f"{kind} 'other'" in get_error(cluster, f"{kind} label other a=b")
    run_lines(cluster, "volume clone copy --from data", "volume move data --to pair0-b",
              "volume delete data", "volume undelete data")
    cluster.stop()
    cluster.run_dev("up")
    expected = {"site": "east", "tier": "silver"}
    assert cluster.run_json("volume", "show", "data")["labels"] == expected
    assert "labels" not in cluster.run_json("volume", "show", "copy")
    assert cluster.run_json("host", "list")["hosts"][0]["labels"] == expected
    assert "site=east,tier=silver" in cluster.run("volume", "show", "data").stdout
    cluster.run("host", "delete", "db1")
    register_host(cluster, "db1")
    assert "labels" not in cluster.run_json("host", "list")["hosts"][0]


def test_listings_are_filtered_and_paged(cluster):
    names = [f"{prefix}{index}" for prefix in ("db", "image") for index in range(4)]
    for index, name in enumerate(names):
        cluster.create_volume(name, "1M", ("pair0-a", "pair0-b")[index % 2])
        cluster.run("snapshot", "create", f"{name}@first")
        register_host(cluster, name, *names[:index][:1])
        for kind in ("volume", "host"):
            cluster.run(kind, "label", name, f"number={index % 4}", *["odd=yes"] * (index % 2))
    for kind in ("volume", "host"):
        assert list_names(cluster, kind, "--match image*") == names[4:]
        assert list_names(cluster, kind, "--label number=2") == ["db2", "image2"]
        assert list_names(cluster, kind, "--label odd --label number=3 --match db?") == ["db3"]
        assert list_names(cluster, kind, "--label odd --limit 3 --start db2") == names[3::2]
        assert list_names(cluster, kind, "--label none") == []
        listed_names, page = [], {"next": ""}
        while "next" in page:
            path = f"/v1/{kind}s?limit=3&start={page['next']}"
            page = ApiClient(cluster).send_request("GET", path)
            assert len(page[f"{kind}s"]) <= 3
            listed_names += [entry["name"] for entry in page[f"{kind}s"]]
        assert listed_names == names
        assert "--start db2" in cluster.run(kind, "list", "--limit", 2).stderr
    assert list_names(cluster, "volume", "--pool pair0-b-pool0") == names[1::2]
    assert list_names(cluster, "volume", "--pool pair0") == names
    assert list_names(cluster, "volume", "--host image1") == ["db0"]
    assert "pair9" in get_error(cluster, "volume list --pool pair9")
    assert "no filter" in get_error(cluster, "volume list --deleted --match a")


def test_hosts_get_and_lose_the_volumes_of_their_group(cluster):
    for name in ("data", "images", "common", "own"):
        cluster.create_volume(name, "1M")
    first, second = register_host(cluster, "db1", "own"), register_host(cluster, "db2")
    register_host(cluster, "pacs1")
    assert "no host is in" in get_error(cluster, "volume map data databases --host-group")
    run_lines(cluster, "host set-group db1 databases", "host set-group pacs1 viewers",
              "volume map data databases --host-group", "volume map common databases --host-group",
              "volume map images viewers --host-group --read-only",
              "volume map common viewers --host-group", "volume move data --to pair0-b",
              "host set-group db2 databases")
    assert get_mappings(cluster, "data") == {"db1": False, "db2": False}
    assert list_names(cluster, "host", "--group databases") == ["db1", "db2"]
    with Gateway(second, ["data"]) as gateway:
        gateway.connect("data").pwrite(bytes(512), 0)

    with Gateway(first, ["common"]) as gateway:
        handle = gateway.connect("common")
        cluster.run("host", "set-group", "db1", "viewers")
        handle.pwrite(bytes(512), 0)  # Both groups have it, so the host is not fenced.
    assert list_names(cluster, "volume", "--host db1") == ["common", "images", "own"]
    assert get_mappings(cluster, "images") == {"db1": True, "pacs1": True}
    run_lines(cluster, "host leave-group db1", "volume unmap data databases --host-group")
    assert list_names(cluster, "volume", "--host db1") == ["own"]
    assert get_mappings(cluster, "data") == {}
    assert "no host is in" in get_error(cluster, "volume unmap data databasis --host-group")


def test_host_keeps_its_group_while_a_pool_may_hold_its_volumes(unstarted_cluster):
    cluster = unstarted_cluster.start("--pairs", 2, pool_size="128M")
    cluster.create_volume("data", "1M", "pair1-a")
    register_host(cluster, "db1")
    run_lines(cluster, "host set-group db1 databases", "volume map data databases --host-group")
    stop_controllers(cluster, "pair1")
    assert "pair1" in get_error(cluster, "host leave-group db1 --timeout 1s")
    assert list_names(cluster, "host", "--group databases") == ["db1"]


def test_rename_keeps_the_identity_the_snapshots_and_the_mappings(cluster):
    data = os.urandom(4096)
    cluster.create_volume("old", "1M")
    run_lines(cluster, "snapshot create old@foreign", "volume delete old --purge")
    cluster.create_volume("old", "1M")
    cluster.create_volume("taken", "1M", "pair0-b")
    host = register_host(cluster, "db1", "old")
    with Gateway(host, ["old"]) as gateway:
        gateway.connect("old").pwrite(data, 0)
        assert "has a writer" in get_error(cluster, "volume rename old new")
    run_lines(cluster, "snapshot create old@own", "group create records --volume old",
              "schedule create rarely --group records --every 1000h --keep 1")
    assert "already exists" in get_error(cluster, "volume rename old taken")
    run_lines(cluster, "snapshot create taken@left", "volume delete taken --purge")
    assert "taken@left" in get_error(cluster, "volume rename old taken")
    assert "invalid" in get_error(cluster, "volume rename old@own new")
    assert "does not exist" in get_error(cluster, "volume rename absent new")
    uuid = cluster.run_json("volume", "show", "old")["uuid"]

    operator = create_operator(cluster, "operator")
    assert operator.run_json("volume", "rename", "old", "new")["uuid"] == uuid
    assert "does not exist" in get_error(cluster, "volume show old")
    assert list_names(cluster, "volume") == ["new"]
    cluster.run_dev("kill", "pair0-a")
    snapshots = {(entry["volume"], entry["name"])
                 for entry in cluster.run_json("snapshot", "list")["snapshots"]}
    assert {("new", "own"), ("old", "foreign")} <= snapshots and ("old", "own") not in snapshots
    assert cluster.run_json("schedule", "list")["schedules"][0]["volumes"] == ["new"]
    run_lines(cluster, "snapshot restore new@own --yes", "snapshot lock new@own --for 1h")
    assert "no token suffices" in get_error(operator, "volume rename new newer")
    cluster.run("volume", "rename", "new", "newer")
    cluster.create_volume("new", "1M", "pair0-b")
    cluster.stop()
    cluster.run_dev("up")
    assert list_names(cluster, "volume") == ["new", "newer"]
    assert "locked" in get_error(cluster, "snapshot delete newer@own")
    with Gateway(host, ["newer"]) as gateway:
        assert gateway.connect("newer").pread(len(data), 0) == data


def test_moving_volume_keeps_its_name(cluster):
    with Gateway(cluster, [cluster.create_volume("data", "8M")]) as gateway:
        gateway.connect("data").pwrite(os.urandom(8 << 20), 0)
    cluster.run(*"volume move data --to pair0-b --no-wait --max-bandwidth 4K".split())
    assert "is moving" in get_error(cluster, "volume rename data other")
    run_lines(cluster, "move cancel data", "volume rename data other")


def test_group_changes_of_hosts_and_volumes_run_concurrently(cluster):
    volumes = [cluster.create_volume(f"data{index}", "1M") for index in range(12)]
    register_host(cluster, "db1")
    register_host(cluster, "db2")
    cluster.run("host", "set-group", "db1", "databases")
    api = ApiClient(cluster)

    def change_volumes(method):
        for volume in reversed(volumes):
            api.send_request(method, f"/v1/volumes/{volume}/host-groups/databases")

    change_volumes("PUT")
    with ThreadPoolExecutor() as executor:
        for group, method in [("databases", "DELETE"), ("", "PUT")] * 2:
            change = executor.submit(change_volumes, method)
            api.send_request("PUT", "/v1/hosts/db2/group", {"group": group})
            change.result()
            assert list_names(cluster, "volume", "--host db2") == []
