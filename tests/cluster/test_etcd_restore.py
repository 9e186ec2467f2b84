"""An etcd that returns with an old or an empty directory, under a running or restarted manager."""

import dataclasses
import os
import shutil

import pytest

from cluster.etcd import delete_prefix, read_prefix, write_keys
from harness.api import ApiClient
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.journal_loss import stop_controllers
from harness.moves import VOLUME_SIZE, verify_contents
from harness.waiting import wait_until

NQN = "nqn.2014-08.example:db1"


@dataclasses.dataclass
class EtcdBackup:
    cluster: object
    is_empty: bool
    restarts_manager: bool

    def save_directory(self):
        self.cluster.run_dev("pause", "etcd")
        shutil.copytree(self.cluster.directory / "etcd", self.cluster.directory / "backup")
        self.cluster.run_dev("resume", "etcd")

    def restore_directory(self):
        nodes = ("etcd", "manager") if self.restarts_manager else ("etcd",)
        self.cluster.run_dev("kill", *nodes)
        shutil.rmtree(self.cluster.directory / "etcd")
        if not self.is_empty:
            (self.cluster.directory / "backup").rename(self.cluster.directory / "etcd")
        self.cluster.run_dev("start", *nodes)


@pytest.fixture
def cluster(unstarted_cluster):
    return unstarted_cluster.start("--pairs", 2, pool_size="128M")


@pytest.fixture(params=["old-running", "old-restarted", "empty-running", "empty-restarted"])
def backup(cluster, request):
    return EtcdBackup(cluster, "empty" in request.param, "restarted" in request.param)


def get_error(cluster, command):
    return cluster.run(*command.split(), expected_status=1).stderr


def create_token(cluster, name):
    return ApiClient(cluster, cluster.run("token", "create", name).stdout.strip())


def rotate_credential(cluster, name, expected_status=0):
    output_path = cluster.directory.parent / f"{name}-rotated.toml"
    cluster.run("host", "rotate", name, "--output", output_path, "--timeout", "2s",
                expected_status=expected_status)
    return dataclasses.replace(cluster, host_file=output_path)


def is_host_refused(host):
    return "not registered" in host.run("volume", "list", expected_status=None).stderr


def start_controllers(cluster, pair):
    cluster.run_dev("start", *(f"{pair}-{node}" for node in ("a", "b", "a-watchdog", "b-watchdog")))
    cluster.wait_for_pools(f"{pair}-a", state="online")
    cluster.wait_for_pools(f"{pair}-b", state="online")


def get_pair_states(cluster):
    return {pair["name"]: pair["state"] for pair in cluster.run_json("pair", "list")["pairs"]}


def test_every_later_change_stands(cluster, backup):
    for name in ("deleted", "recreated", "resized", "moved"):
        cluster.create_volume(name, "1M")
    rotated_host = register_host(cluster, "db1", "resized")
    deleted_host = register_host(cluster, "db2", "resized")
    revoked_token, reused_token = create_token(cluster, "revoked"), create_token(cluster, "reused")
    backup.save_directory()

    for command in ("volume delete deleted", "volume delete recreated", "host delete db2",
                    "volume resize resized --size 2M", "snapshot create resized@first",
                    "volume move moved --to pair1-a", "token revoke revoked",
                    "token revoke reused"):
        cluster.run(*command.split())
    for name in ("created", "recreated"):
        cluster.create_volume(name, "1M", "pair1-b")
    register_host(cluster, "db3", "created")
    current_host, current_token = rotate_credential(cluster, "db1"), create_token(cluster, "reused")
    cluster.run_dev("add-pair")
    cluster.create_volume("added", "1M", "pair2-a")
    ApiClient(cluster).send_request("POST", "/v1/pairs/pair1/drain")
    listings = {kind: cluster.run_json(kind, "list")
                for kind in ("token", "host", "pair", "snapshot", "volume")}
    backup.restore_directory()

    for token in (revoked_token, reused_token):
        token.send_request("GET", "/v1/volumes", expected_status=401)
    current_token.send_request("GET", "/v1/volumes")
    assert {kind: cluster.run_json(kind, "list") for kind in listings} == listings
    for name in ("created", "recreated", "moved", "added"):
        assert "already exists" in get_error(
            cluster, f"volume create {name} --size 1M --controller pair0-b")
    cluster.create_volume("deleted", "1M", "pair0-b")
    cluster.run("host", "set-nqn", "db1", "--nqn", NQN)
    assert "not registered" in get_error(cluster, f"host set-nqn db2 --nqn {NQN}2")
    assert [is_host_refused(host) for host in (rotated_host, deleted_host, current_host)] == [
        True, True, False]


@pytest.mark.parametrize("backup", ["old-running", "old-restarted"], indirect=True)
def test_changes_that_only_an_offline_pair_knows_stand(cluster, backup):
    cluster.create_volume("online", "1M")
    old_host, token = register_host(cluster, "db1"), create_token(cluster, "revoked")
    backup.save_directory()
    stop_controllers(cluster, "pair0")
    cluster.create_volume("offline", "1M", "pair1-a")
    assert "is in effect" in get_error(cluster, "token revoke revoked --timeout 2s")
    rotate_credential(cluster, "db1", expected_status=1)
    cluster.run_dev("pause", "manager")
    stop_controllers(cluster, "pair1")
    if backup.restarts_manager:
        cluster.run_dev("kill", "manager")
    backup.restore_directory()
    if not backup.restarts_manager:
        cluster.run_dev("resume", "manager")
    start_controllers(cluster, "pair0")

    assert cluster.run_json("volume", "resize", "online", "--size", "2M")["size_bytes"] == 2 << 20
    assert "pool pair1-" in get_error(cluster, "volume create offline --size 1M")
    assert "every pool" in get_error(cluster, f"host set-nqn db1 --nqn {NQN}")
    token.send_request("GET", "/v1/tokens", expected_status=503)

    start_controllers(cluster, "pair1")
    assert "already exists" in get_error(
        cluster, "volume create offline --size 1M --controller pair0-a")
    token.send_request("GET", "/v1/tokens", expected_status=401)
    cluster.run("host", "set-nqn", "db1", "--nqn", NQN)
    assert is_host_refused(old_host)


def test_restored_deletion_intent_leaves_the_newer_volume(cluster):
    contents = os.urandom(4096)
    with Gateway(cluster, [cluster.create_volume("db", "1M", "pair1-a")]) as gateway:
        gateway.connect("db").pwrite(contents, 0)
    cluster.run_dev("kill", "manager")
    write_keys(cluster, {
        "volumes/db": b"pair0-a-pool0",
        "intents/db": b'{"name": "db", "pool": "pair0-a-pool0", "kind": 2, '
                      b'"request_key": "requests/1/db", "nonce": "1"}'})
    cluster.run_dev("start", "manager")
    assert "already exists in pool pair1-a-pool0" in get_error(
        cluster, "volume create db --size 1M --controller pair0-b")
    assert not read_prefix(cluster, "intents/")
    with Gateway(cluster, ["db"]) as gateway:
        assert gateway.connect("db").pread(len(contents), 0) == contents


def test_repeated_destructive_requests_do_not_run_again(cluster):
    backup, api = EtcdBackup(cluster, is_empty=False, restarts_manager=False), ApiClient(cluster)
    cluster.create_volume("deleted", "1M")
    cluster.run("snapshot", "create", cluster.create_volume("restored", "1M") + "@empty")
    backup.save_directory()

    def send_requests():
        headers = {"Idempotency-Key": "1"}
        api.send_request("DELETE", "/v1/volumes/deleted", headers=headers)
        api.send_request("POST", "/v1/snapshots/restore",
                         {"name": "empty", "volumes": ["restored"]}, headers=headers)

    send_requests()
    cluster.create_volume("deleted", "1M", "pair1-a")
    contents = {name: os.urandom(VOLUME_SIZE) for name in ("deleted", "restored")}
    with Gateway(cluster, list(contents)) as gateway:
        for name, data in contents.items():
            handle = gateway.connect(name)
            handle.pwrite(data, 0)
            handle.shutdown()
    backup.restore_directory()
    send_requests()
    verify_contents(cluster, contents)


def test_pair_that_was_removed_since_the_backup_stays_removed(cluster):
    backup = EtcdBackup(cluster, is_empty=False, restarts_manager=False)
    for name in ("moved", "deleted"):
        cluster.create_volume(name, "1M", "pair1-a")
    backup.save_directory()
    for command in ("volume delete deleted", "pair drain pair1", "pair remove pair1"):
        cluster.run(*command.split())
    stop_controllers(cluster, "pair1")
    backup.restore_directory()
    assert get_pair_states(cluster) == {"pair0": "active", "pair1": "unused"}
    assert cluster.run_json("volume", "show", "moved")["pool"].startswith("pair0")
    cluster.create_volume("deleted", "1M")


def test_revert_that_the_manager_cannot_notice_revives_no_token(cluster):
    token = create_token(cluster, "revoked")
    old_values = {prefix + name: value.encode() for prefix in ("tokens/", "versions/tokens/")
                  for name, value in read_prefix(cluster, prefix).items()}
    cluster.run("token", "revoke", "revoked")
    for _ in range(3):  # A background job also restores the keys, and can precede one request.
        write_keys(cluster, old_values)
        token.send_request("GET", "/v1/volumes", expected_status=401)


def test_reverted_token_changes_nothing_while_no_pool_answers(cluster):
    token = ApiClient(cluster, cluster.run(
        "token", "create", "revoked", "--role", "administrator").stdout.strip())
    old_values = {prefix + name: value.encode() for prefix in ("tokens/", "versions/tokens/")
                  for name, value in read_prefix(cluster, prefix).items()}
    cluster.run("token", "revoke", "revoked")
    for pair in ("pair0", "pair1"):
        stop_controllers(cluster, pair)
    write_keys(cluster, old_values)
    token.send_request("POST", "/v1/tokens", {"name": "successor", "role": "administrator"}, 503)
    start_controllers(cluster, "pair0")
    token.send_request("GET", "/v1/tokens", expected_status=401)
    assert not read_prefix(cluster, "tokens/")


def test_repeated_changes_of_hosts_and_tokens_do_not_run_again(cluster):
    api, headers = ApiClient(cluster), {"Idempotency-Key": "1"}
    requests = [("DELETE", "/v1/hosts/db1"), ("POST", "/v1/hosts/db2/credential"),
                ("DELETE", "/v1/tokens/backup")]
    for name in ("db1", "db2"):
        register_host(cluster, name)
    create_token(cluster, "backup")
    for request in requests:
        api.send_request(*request, headers=headers)
    register_host(cluster, "db1")
    create_token(cluster, "backup")
    listings = {kind: cluster.run_json(kind, "list") for kind in ("token", "host")}
    EtcdBackup(cluster, is_empty=True, restarts_manager=False).restore_directory()
    for request in requests:
        refusal = api.send_request(*request, expected_status=409, headers=headers)
        assert "has already succeeded" in refusal["message"]
    assert {kind: cluster.run_json(kind, "list") for kind in listings} == listings


def test_token_of_an_earlier_release_is_replicated_and_revocable_by_it(cluster):
    write_keys(cluster, {"tokens/old": b'{"role": "read-only", "sha256": "00"}'})
    wait_until(lambda: "tokens/old" in read_prefix(cluster, "versions/"))
    create_token(cluster, "new")  # Confirms every record.
    delete_prefix(cluster, "tokens/old")
    create_token(cluster, "newer")
    EtcdBackup(cluster, is_empty=True, restarts_manager=False).restore_directory()
    names = [token["name"] for token in cluster.run_json("token", "list")["tokens"]]
    assert names == ["new", "newer"]


def test_pool_creation_learns_from_the_other_pair_that_the_pool_has_existed(cluster):
    cluster.create_volume("db", "1M", "pair1-a")
    create_token(cluster, "any")  # Copies every record to the pools, including the membership.
    nodes = [f"pair1-{node}" for node in ("a", "b", "shelf0", "shelf1", "shelf2")]
    cluster.run_dev("kill", "manager", *nodes)
    for node in nodes:
        shutil.rmtree(cluster.directory / node)
    cluster.run_dev("start", *nodes)
    EtcdBackup(cluster, is_empty=True, restarts_manager=True).restore_directory()
    assert "--recreate" in get_error(cluster, "pool create pair1")
