"""Crashed and frozen managers, and lost or emptied etcd members."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.etcd import (EtcdProxy, delete_prefix, read_prefix, restart_manager_with_proxy,
                          write_keys)
from harness.api import ApiClient, get_address
from harness.pairs import replace_pair_disks
from harness.ports import reserve_ports
from harness.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until
from harness.writer import VerifyingWriter

STEPS = ("before intent", "after intent", "before completion", "after completion")
SYNCHRONIZATION_INTERVAL_SECONDS = 60


@pytest.fixture
def spare_port():
    with reserve_ports() as port:
        yield port


def append_node(cluster, table, name, port):
    with cluster.config_path.open("a") as config_file:
        config_file.write(f'\n[[{table}]]\nname = "{name}"\naddress = "127.0.0.1:{port}"\n')


def start_second_manager(cluster, port):
    append_node(cluster, "managers", "manager2", port)
    cluster.run_dev("start", "manager2")


@contextlib.contextmanager
def run_until_step(cluster, step, command):
    """Run command until the first manager reaches step. Yield the proxy and a future result."""
    with EtcdProxy(get_address(cluster, "etcd")) as proxy, ThreadPoolExecutor() as executor:
        restart_manager_with_proxy(cluster, proxy)
        proxy.hold_at(step)
        result = executor.submit(cluster.run, *command.split(), expected_status=None)
        try:
            assert proxy.is_holding.wait(DEFAULT_TIMEOUT_SECONDS)
            yield proxy, result
        finally:
            proxy.release_transaction(should_forward=False)
            proxy.shutdown()


def check_catalog(cluster):
    """Check that the catalog matches the pools, and return the names in the pools."""
    wait_until(lambda: not read_prefix(cluster, "intents/"), "every intent is resolved")
    volumes = cluster.run_json("volume", "list")["volumes"]
    snapshots = cluster.run_json("snapshot", "list")["snapshots"]
    locations = [(volume["name"], volume["pool"]) for volume in volumes]
    locations += [(snapshot["volume"], snapshot["pool"]) for snapshot in snapshots]
    assert set(read_prefix(cluster, "volumes/").items()) == set(locations)
    return [volume["name"] for volume in volumes] + [
        f"{snapshot['volume']}@{snapshot['name']}" for snapshot in snapshots]


@pytest.mark.parametrize("step", STEPS)
def test_command_fails_over_when_its_manager_crashes(cluster, spare_port, step):
    start_second_manager(cluster, spare_port)
    for command, expected_names in [
        ("volume create db --size 1M", ["db"]),
        ("volume resize db --size 2M", ["db"]),
        ("snapshot create db@first", ["db", "db@first"]),
        ("volume clone copy --from db@first", ["copy", "db", "db@first"]),
        ("volume delete db", ["copy", "db@first"]),
        ("snapshot delete db@first", ["copy"]),
    ]:
        with run_until_step(cluster, step, command) as (_, result):
            cluster.run_dev("kill", "manager")
            assert result.result().returncode == 0, result.result().stderr
        assert check_catalog(cluster) == expected_names
    assert cluster.run_json("volume", "show", "copy")["size_bytes"] == 2 << 20


@pytest.mark.parametrize("step", STEPS)
def test_reconciler_resolves_the_intent_of_a_crashed_manager(cluster, step):
    with run_until_step(cluster, step, "volume create db --size 1M") as (_, result):
        cluster.run_dev("kill", "manager")
        assert "no manager answered" in result.result().stderr
    cluster.run_dev("start", "manager")
    assert check_catalog(cluster) == (["db"] if "completion" in step else [])


@pytest.mark.parametrize("empties_etcd", [False, True])
def test_late_command_of_a_frozen_manager_creates_no_duplicate(cluster, spare_port, empties_etcd):
    start_second_manager(cluster, spare_port)
    command = "volume create db --size 1M --controller pair0-a"
    with run_until_step(cluster, "after intent", command) as (proxy, result):
        cluster.run_dev("pause", "manager")
        proxy.release_transaction(should_forward=True)
        if empties_etcd:
            delete_prefix(cluster, "")
        cluster.create_volume("db", controller="pair0-b")
        cluster.run_dev("kill", "pair0-a")  # The fence must survive a takeover.
        cluster.run_dev("resume", "manager")
        assert "already exists in pool pair0-b-pool0" in result.result().stderr
        assert check_catalog(cluster) == ["db"]


def test_pool_creation_that_another_manager_has_refused_does_not_run_late(cluster, spare_port):
    def request_creation(manager_index, expected_status):
        api = ApiClient(cluster)
        api.address = get_address(cluster, "managers", manager_index)
        return api.send_request("PUT", "/v1/pools/pair0-a-pool0", None, expected_status,
                                {"Idempotency-Key": "creation"})

    # Only the second manager will know that the pool has existed.
    start_second_manager(cluster, spare_port)
    wait_until(lambda: list(cluster.directory.glob("manager2/pair0-a-pool0.known")),
               "the second manager knows the pool")
    cluster.run_dev("kill", "manager")
    replace_pair_disks(cluster, "pair0")
    delete_prefix(cluster, "")
    for path in cluster.directory.glob("manager/*.known"):
        path.unlink()
    with EtcdProxy(get_address(cluster, "etcd")) as proxy, ThreadPoolExecutor() as executor:
        restart_manager_with_proxy(cluster, proxy)
        proxy.hold_at("after response lookup", skip_count=1)
        first_attempt = executor.submit(request_creation, 0, 503)
        try:
            assert proxy.is_holding.wait(DEFAULT_TIMEOUT_SECONDS)
            cluster.run_dev("pause", "manager")
            assert "has existed before" in request_creation(1, 409)["message"]
        finally:
            proxy.release_transaction(should_forward=True)
            cluster.run_dev("resume", "manager")
        assert "was fenced" in first_attempt.result()["message"]
        proxy.shutdown()
    assert cluster.get_pool()["epoch"] == 0


def test_deletion_of_a_host_can_name_its_credential(cluster):
    api = ApiClient(cluster)
    former = api.send_request("POST", "/v1/hosts", {"name": "db1"})
    api.send_request("DELETE", "/v1/hosts/db1", {"credential_id": former["credential_id"]})
    current = api.send_request("POST", "/v1/hosts", {"name": "db1"})
    api.send_request("DELETE", "/v1/hosts/db1", {"credential_id": former["credential_id"]}, 404)
    assert api.send_request("GET", "/v1/hosts/db1") == current


def test_one_of_concurrent_creations_succeeds(cluster):
    def create_volume(controller):
        arguments = ("volume", "create", "db", "--size", "1M", "--controller", controller)
        return cluster.run(*arguments, expected_status=None).returncode

    with ThreadPoolExecutor(8) as executor:
        assert sorted(executor.map(create_volume, ["pair0-a", "pair0-b"] * 4)) == [0] + [1] * 7
    assert check_catalog(cluster) == ["db"]


def test_manager_corrects_the_entries_of_pools_that_differ(cluster):
    for name in ("lost", "misplaced", "intact"):
        cluster.create_volume(name)
    entries = read_prefix(cluster, "volumes/")
    assert len(cluster.run_json("volume", "list")["volumes"]) == 3  # Fills the manager's cache.
    delete_prefix(cluster, "volumes/lost")
    write_keys(cluster, {"volumes/misplaced": b"pair0-b-pool0", "volumes/ghost": b"pair0-b-pool0"})
    wait_until(lambda: read_prefix(cluster, "volumes/") == entries, "the entries are corrected",
               timeout=SYNCHRONIZATION_INTERVAL_SECONDS + DEFAULT_TIMEOUT_SECONDS)


def test_catalog_is_rebuilt_from_the_pools(cluster):
    cluster.create_volume("db")
    cluster.run("snapshot", "create", cluster.create_volume("old", controller="pair0-b") + "@last")
    cluster.run("volume", "delete", "old")
    entries = read_prefix(cluster, "volumes/")
    assert sorted(entries) == ["db", "old"]

    delete_prefix(cluster, "")
    duplicate = ("volume", "create", "db", "--size", "1M", "--controller", "pair0-b")
    assert "already exists" in cluster.run(*duplicate, expected_status=1).stderr
    delete_prefix(cluster, "")
    wait_until(lambda: read_prefix(cluster, "volumes/") == entries, "the catalog is rebuilt")
    delete_prefix(cluster, "volumes/")
    cluster.run("catalog", "rebuild")
    assert read_prefix(cluster, "volumes/") == entries


def test_manager_fails_over_between_etcd_members(cluster, spare_port):
    cluster.create_volume("first")
    cluster.run_dev("kill", "manager", "etcd")
    shutil.rmtree(cluster.directory / "etcd")
    append_node(cluster, "etcd", "etcd2", spare_port)
    append_node(cluster, "etcd", "etcd3", spare_port + 2)
    cluster.run_dev("start", "etcd", "etcd2", "etcd3", "manager")
    cluster.run_dev("pause", "etcd")
    cluster.create_volume("second")
    cluster.run_dev("resume", "etcd")
    cluster.run_dev("kill", "etcd2")
    cluster.create_volume("third")
    assert check_catalog(cluster) == ["first", "second", "third"]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_hosts_and_failover_need_neither_manager_nor_etcd(cluster, start_gateway, fault):
    cluster.create_volume("db")
    cluster.run_dev(fault, "manager", "etcd")
    result = cluster.run("volume", "list", "--timeout", "100ms", expected_status=1)
    assert "no manager answered" in result.stderr
    writer = VerifyingWriter(start_gateway("db").connect("db"))
    writer.start_load()
    for command in ("takeover pair0-a", "giveback pair0-a", "status", "disk list"):
        cluster.run(*command.split())
        writer.wait_for_progress()
    writer.verify_contents()


def test_cluster_file_without_managers_is_usable(cluster):
    cluster.run_dev("kill", "manager", "etcd")
    tables = cluster.config_path.read_text().split("\n\n")
    cluster.config_path.write_text("\n\n".join(
        table for table in tables if not table.startswith(("[[managers]]", "[[etcd]]"))))
    cluster.run("snapshot", "create", cluster.create_volume("db") + "@first")
    cluster.run(*"volume create db --size 1M --controller pair0-b".split(), expected_status=1)
    cluster.run("volume", "clone", "copy", "--from", "db@first")
    cluster.run("volume", "delete", "db")
    assert [volume["name"] for volume in cluster.run_json("volume", "list")["volumes"]] == ["copy"]
    assert "needs a manager" in cluster.run("token", "list", expected_status=1).stderr


def test_commands_avoid_a_manager_that_cannot_reach_etcd(cluster, spare_port):
    start_second_manager(cluster, spare_port)
    with EtcdProxy(get_address(cluster, "etcd")) as proxy:
        restart_manager_with_proxy(cluster, proxy)
        cluster.create_volume("data", "1M")
        proxy.shutdown()
    cluster.create_volume("log", "1M")
    assert ApiClient(cluster).send_request("GET", "/v1/health")["unreachable"][0] == "etcd"
    assert sorted(check_catalog(cluster)) == ["data", "log"]
