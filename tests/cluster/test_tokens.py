"""Operators work with personal tokens, without the cluster secret."""

import dataclasses
import datetime
import json
import os

import nbd
import pytest

from cluster.etcd import read_prefix, write_keys
from harness.api import ApiClient, send_http_request
from harness.cluster import CONTROLLERS, POOL, SHELVES, STALL_TOLERANT_SETTINGS, WATCHDOGS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.journal_loss import stop_controllers
from harness.redundancy import wait_for_redundancy
from harness.tokens import ROLES, create_operator, get_token, use_token
from harness.waiting import wait_until

# In an order in which each succeeds. Each has the lowest role that suffices.
COMMANDS = """
operator volume create data --size 4M --controller pair0-a
operator volume create log --size 4M --beside data
operator volume resize data --size 8M
operator volume limit data --iops 100000
operator volume reserve data
operator volume share log
operator volume unshare log
operator host create db1 --iqn iqn.2026-01.example:db1 --output {directory}/db1.toml
operator host export db1 --output {directory}/db1.toml
operator host rotate db1 --overlap manual --output {directory}/db1.toml
operator host finish-rotation db1
operator host set-nqn db1 --nqn nqn.2014-08.example:db1
operator host set-iqn db1 --iqn iqn.2026-01.example:db2
operator volume map data db1
operator volume claim data --host db1
operator volume release data
operator volume unfence data db1
operator volume clear-persistent-reservation data
operator group create records --volume data
operator group add records --volume log
operator schedule create hourly --group records --every 1000h --keep 1
backup snapshot create first --group records
operator volume clone copy --from data@first
operator bench copy --duration 100ms
read-only status
read-only events
read-only top
read-only support-bundle --output {directory}/bundle.json
read-only audit list
read-only volume list
read-only volume show data
read-only snapshot list
read-only group list
read-only schedule list
read-only host list
read-only host paths
read-only disk list
read-only loss list
read-only pair list
read-only move list
read-only nvme list
read-only nvme device data --json
read-only iscsi list --host db1
read-only console
read-only config nodes
operator volume unmap data db1
operator volume delete copy
operator volume undelete copy
administrator volume delete copy --purge
administrator snapshot restore first --group records --yes
backup snapshot delete first --group records
administrator schedule delete hourly
administrator group remove records --volume log
operator group delete records
operator volume move data log --to pair0-b --with-group
administrator host delete db1
operator test-alert pair0-a
operator takeover pair0-a
operator giveback pair0-a
operator disk scrub pair0-a-pool0
operator disk fail {disk}
operator disk replace {disk}
operator disk grow
operator rolling-restart
administrator pool create pair0
administrator pair add pair0
administrator catalog rebuild
administrator token create child
administrator token list
administrator token revoke child
backup snapshot create second --volume data
backup snapshot lock data@second --for 1h
"""
NEEDS_REDUNDANCY = ("takeover", "giveback", "rolling-restart", "disk fail", "disk grow")


def list_tokens(cluster):
    return {token["name"]: token for token in cluster.run_json("token", "list")["tokens"]}


def is_accepted(view):
    return view.run("volume", "list", expected_status=None).returncode == 0


def is_readable(handle):
    try:
        return len(handle.pread(512, 0)) == 512
    except nbd.Error:
        return False


def read_token_keys(cluster):
    return {prefix + name: value.encode() for prefix in ("tokens/", "versions/tokens/")
            for name, value in read_prefix(cluster, prefix).items()}


@pytest.mark.parametrize("tls_mode", ["never", "always"])
def test_each_command_works_with_its_role_and_no_lower_one(unstarted_cluster, tls_mode):
    cluster = unstarted_cluster.start(pool_size="128M",
                                      settings={"tls.mode": tls_mode, **STALL_TOLERANT_SETTINGS})
    views = [create_operator(cluster, role) for role in ROLES]
    values = {"directory": cluster.directory.parent, "disk": cluster.list_disks()[0]["name"]}
    for line in COMMANDS.format(**values).strip().splitlines():
        role, *arguments = line.split()
        index = ROLES.index(role)
        if " ".join(arguments).startswith(NEEDS_REDUNDANCY):
            wait_for_redundancy(cluster)
        if index > 0:
            refusal = views[index - 1].run(*arguments, expected_status=1)
            assert "needs the role" in refusal.stderr, line
        views[index].run(*arguments)


def test_token_shows_what_the_secret_shows(cluster):
    cluster.create_volume("data")
    cluster.run("host", "create", "db1", "--iqn", "iqn.2026-01.example:db1", "--output",
                cluster.directory.parent / "by-secret.toml")
    cluster.run("volume", "map", "data", "db1")
    operator = create_operator(cluster, "operator")
    for line in ("nvme list", "nvme device data", "iscsi list --host db1"):
        assert operator.run_json(*line.split()) == cluster.run_json(*line.split())
    assert operator.get_pool().keys() == cluster.get_pool().keys()
    path = cluster.directory.parent / "by-token.toml"
    operator.run("host", "export", "db1", "--output", path)
    assert path.read_text() == path.with_name("by-secret.toml").read_text()
    assert path.stat().st_mode & 0o777 == 0o600
    secret = next(line for line in path.read_text().splitlines() if line.startswith("secret"))
    assert secret.split('"')[1] not in (cluster.directory / "manager" / "audit.log").read_text()


def test_token_comes_from_a_file_or_the_environment_and_overrides_the_secret(cluster):
    token = get_token(create_operator(cluster, "read-only"))
    path = cluster.directory.parent / "token"
    path.touch(0o600)
    creation = ("volume", "create", "data", "--size", "1M")
    for text in (token, f"\ufeff{token}\r\n"):
        path.write_text(text, newline="")
        cluster.run("status", "--token-file", path)
        refusal = cluster.run("--token-file", path, *creation, expected_status=1)
        assert "token 'read-only' is read-only" in refusal.stderr
    # The file precedes the variable.
    use_token(cluster, "wrong~1").run("status", "--token-file", path)
    path.chmod(0o644)
    assert "chmod 600" in cluster.run("status", "--token-file", path, expected_status=1).stderr
    assert "cannot read" in cluster.run("status", "--token-file", "none", expected_status=1).stderr
    for text in ("", "two words", "a~b\r\nHeader: 1"):
        view = cluster.with_prefix(("env", f"PAIRSTORE_TOKEN={text}"))
        assert "PAIRSTORE_TOKEN is empty" in view.run(*creation, expected_status=1).stderr
    without_token = dataclasses.replace(use_token(cluster, token), command_prefix=())
    assert "PAIRSTORE_TOKEN" in without_token.run("status", expected_status=1).stderr
    # Nodes ignore a token.
    cluster.run_dev("kill", "manager")
    cluster.with_prefix(("env", f"PAIRSTORE_TOKEN={token}")).run_dev("start", "manager")
    cluster.run(*creation)


def test_token_expires_and_no_descendant_outlasts_it(cluster):
    cluster.run("token", "create", "default")
    cluster.run("token", "create", "permanent", "--expires", "never")
    for text in ("0s", "soon", "-1h"):
        cluster.run("token", "create", "invalid", "--expires", text, expected_status=2)
    parent = create_operator(cluster, "parent", "administrator", "--expires", "1h")
    parent.run("token", "create", "child", "--expires", "never")
    tokens = list_tokens(cluster)
    created, expires = (datetime.datetime.fromisoformat(tokens["default"][key])
                        for key in ("created", "expires"))
    assert (expires - created).days == 90
    assert tokens["permanent"]["expires"] is None
    assert tokens["child"]["expires"] == tokens["parent"]["expires"]
    assert tokens["child"]["creator"] == "parent"

    brief = create_operator(parent, "brief", "operator", "--expires", "1s")
    wait_until(lambda: not is_accepted(brief), "the token expires")
    for line in ("status", "volume create data --size 1M", "takeover pair0-a"):
        assert "token 'brief' has expired" in brief.run(*line.split(), expected_status=1).stderr
    assert list_tokens(cluster)["brief"]["expired"]
    assert is_accepted(create_operator(cluster, "brief", "operator")) and not is_accepted(brief)


def test_revocation_ends_the_descendants_even_if_the_name_is_reused(cluster):
    root = create_operator(cluster, "root", "administrator")
    parent = create_operator(root, "parent", "administrator")
    child = create_operator(parent, "child", "administrator")
    grandchild = create_operator(child, "grandchild", "read-only")
    sibling = create_operator(root, "sibling", "read-only")
    revocation = root.run_json("token", "revoke", "parent")
    assert revocation["revoked"] == ["parent", "child", "grandchild"]
    assert set(list_tokens(cluster)) == {"root", "sibling"}
    successor = create_operator(root, "parent", "administrator")
    views = (root, sibling, successor, parent, child, grandchild)
    assert [is_accepted(view) for view in views] == [True] * 3 + [False] * 3
    child.run("token", "create", "late", expected_status=1)
    assert is_accepted(create_operator(successor, "child", "read-only"))

    for depth in range(7):
        successor = create_operator(successor, f"level{depth}", "administrator")
    assert "limit" in successor.run("token", "create", "deepest", expected_status=1).stderr


def test_backup_token_reads_only_snapshots_until_it_is_revoked(cluster):
    data = os.urandom(4096)
    cluster.create_volume("data", "1M")
    cluster.run("snapshot", "create", "base", "--volume", "data")
    with Gateway(register_host(cluster, "db1", "data"), ["data"]) as gateway:
        gateway.connect("data").pwrite(data, 0)
    backup = create_operator(cluster, "backup")
    backup.run("snapshot", "create", "monday", "--volume", "data")
    for options in ((), ("--read-only",)):
        refusal = backup.run("attach", "data", "--socket", cluster.directory / "s", *options,
                             expected_status=1)
        assert "needs the role operator" in refusal.stderr
    with Gateway(backup, ["data@monday"], "--since", "base") as gateway:
        handle = gateway.connect("data@monday")
        assert handle.pread(len(data), 0) == data
        refusal = create_operator(cluster, "operator").run(
            "host", "export", "token.backup", "--output", cluster.directory / "h",
            expected_status=1)
        assert "has no host file" in refusal.stderr
        cluster.run("token", "revoke", "backup")
        assert not is_readable(handle)
    assert [host["name"] for host in cluster.run_json("host", "list")["hosts"]] == ["db1"]


def test_attachment_ends_with_its_token_and_does_not_retain_snapshots(cluster):
    cluster.create_volume("data", "1M")
    cluster.run(*"schedule create often --volume data --every 1s --keep 1 --lock 3s".split())
    api = ApiClient(cluster, get_token(create_operator(cluster, "backup")))

    def list_snapshots():
        return [f"data@{snapshot['name']}"
                for snapshot in cluster.run_json("snapshot", "list")["snapshots"]]

    def map_newest_snapshot():
        name = wait_until(list_snapshots)[-1]
        status, _ = send_http_request(api.address, "POST", "/v1/attachments",
                                      json.dumps({"volumes": [name]}).encode(),
                                      {"Authorization": f"Bearer {api.token}"})
        return status == 200 and name

    name = wait_until(map_newest_snapshot)
    wait_until(lambda: name not in list_snapshots(), "the schedule deletes the snapshot")

    with Gateway(create_operator(cluster, "operator"), ["data"]) as gateway:
        handle = gateway.connect("data")
        assert is_readable(handle)
        record = read_prefix(cluster, "tokens/")["operator"]
        expiry = str(json.loads(record)["expires"])
        write_keys(cluster, {"tokens/operator": record.replace(expiry, "1").encode()})
        wait_until(lambda: not is_readable(handle), "the expired token's host is deleted")


@pytest.mark.cluster_settings(STALL_TOLERANT_SETTINGS)
def test_recovery_commands_need_no_etcd_and_refuse_a_revoked_token(cluster):
    operator, revoked = create_operator(cluster, "operator"), create_operator(cluster, "backup")
    cluster.run("token", "revoke", "backup")
    wait_for_redundancy(cluster)
    cluster.run_dev("kill", "etcd")
    operator.run("takeover", "pair0-a")
    assert operator.get_pool()["current_owner"] == "pair0-b"
    assert "revoked" in revoked.run("status", expected_status=1).stderr
    forged = use_token(cluster, "operator~" + "0" * 64)
    assert "cannot be checked" in forged.run("status", expected_status=1).stderr


def test_status_with_a_token_never_blames_the_nodes_for_the_manager(cluster):
    reader = create_operator(cluster, "read-only")
    cluster.run_dev("kill", "manager")
    result = reader.run("status", expected_status=1)
    assert "no manager answered" in result.stderr and not result.stdout


@pytest.mark.parametrize("stopped_shelves", [(), SHELVES[:1]], ids=["three_shelves", "two_shelves"])
def test_offline_pools_accept_tokens_only_from_a_current_catalog(cluster, stopped_shelves):
    stopped_nodes = (*WATCHDOGS, *CONTROLLERS, *stopped_shelves)
    reader, revoked = create_operator(cluster, "read-only"), create_operator(cluster, "operator")
    old_keys = read_token_keys(cluster)
    cluster.run("token", "revoke", "operator")
    cluster.run_dev("kill", *stopped_nodes)
    # Without a pool, a manager that restarts cannot catch up.
    cluster.run_dev("kill", "manager")
    cluster.run_dev("start", "manager")
    reader.wait_for_pools(state="offline")
    revoked.run("status", expected_status=1)

    write_keys(cluster, old_keys)
    api = ApiClient(cluster, get_token(revoked))
    api.send_request("GET", "/v1/status", expected_status=503)
    api.send_request("POST", "/v1/controllers/pair0-a/takeover", expected_status=503)
    assert "lacks a revocation" in (cluster.directory / "manager" / "audit.log").read_text()

    cluster.run_dev("start", *reversed(stopped_nodes))
    cluster.wait_for_pools(state="online")
    wait_until(lambda: "revoked" in revoked.run("status", expected_status=1).stderr)
    assert reader.get_pool(POOL)["state"] == "online"


def test_token_reports_the_loss_of_all_shelves(cluster):
    reader = create_operator(cluster, "read-only")
    cluster.run_dev("kill", *SHELVES)
    reader.wait_for_pools(state="offline")


def test_no_token_is_accepted_while_no_node_can_confirm_it(cluster):
    reader = create_operator(cluster, "read-only")
    stop_controllers(cluster, "pair0")
    cluster.run_dev("kill", *SHELVES[:2])
    assert "cannot be checked" in reader.run("status", expected_status=1).stderr


def test_names_that_would_keep_a_token_from_attaching_are_refused(cluster):
    for arguments in (("token", "create", "m" * 58, "--role", "backup"),
                      ("host", "create", "token.alice", "--output", cluster.directory / "host")):
        assert "invalid" in cluster.run(*arguments, expected_status=1).stderr


def test_backup_role_deletes_no_snapshot_of_a_schedule(cluster):
    backup = create_operator(cluster, "backup")
    cluster.create_volume("data", "1M")
    cluster.run(*"schedule create rarely --volume data --every 1000h --keep 1".split())
    snapshot = wait_until(lambda: cluster.run_json("snapshot", "list")["snapshots"])[0]
    name = f"data@{snapshot['name']}"
    assert "needs the role operator" in backup.run("snapshot", "delete", name,
                                                   expected_status=1).stderr
    create_operator(cluster, "operator").run("snapshot", "delete", name)
