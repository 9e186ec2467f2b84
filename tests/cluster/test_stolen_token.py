"""An administrator's token can destroy everything except locked snapshots, which restore it all."""

import base64
import random
import re
import subprocess

import pytest

from cluster.test_api import OPERATIONS
from harness import command_classes as classes
from harness.api import ApiClient
from harness.cluster import BINARY, POOL, STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.hosts import read_audit_records, register_host
from harness.journal_loss import stop_controllers
from harness.redundancy import wait_for_redundancy
from harness.sites import connect_sites, wait_for_update
from harness.tokens import create_operator, get_token

VOLUME_SIZE = 2**20
LOCK_REFUSAL = "no token suffices"
INSTALL_DISK, GROW_DISKS, WRITE_MAILBOX = 10, 12, 5


def list_completions(*words):
    return subprocess.check_output([BINARY, "complete", "--", *words], text=True).split()


def list_commands(*path):
    """Yield the name and the options of each command that has no subcommand."""
    subcommands = list_completions(*path, "")
    if not subcommands:
        yield " ".join(path), set(list_completions(*path, "-"))
    for subcommand in subcommands:
        yield from list_commands(*path, subcommand)


def encode_varint(number):
    if number < 0x80:
        return bytes([number])
    return bytes([number & 0x7f | 0x80]) + encode_varint(number >> 7)


def encode_message(fields):
    """Encode a protobuf message whose values, by field number, are integers, strings or dicts."""
    encoding = b""
    for number, value in fields.items():
        if isinstance(value, int):
            encoding += encode_varint(number << 3) + encode_varint(value)
        else:
            payload = value.encode() if isinstance(value, str) else encode_message(value)
            encoding += encode_varint(number << 3 | 2) + encode_varint(len(payload)) + payload
    return encoding


def relay_call(api, operation, expected_status, route="changes"):
    """Send a RelayedCall as a client does that omits the checks of the command line."""
    call = base64.b64encode(encode_message({1: POOL, 3: 10**9, **operation})).decode()
    return api.send_request("POST", f"/v1/relay/{route}", {"calls": [call]}, expected_status)


def send_guarded_calls(api):
    for operation in [
        {5: {3: {2: 1}}},  # TakeOver.accept_data_loss
        {5: {3: {1: 1}}},  # TakeOver.from_disk_log
        {5: {52: {3: 1}}},  # AcceptReplacement.accepts_data_loss
        {5: {71: {}}},  # DiscardLosses
        {5: {344: {}}},  # RewrapKey
        {8: {1: "pair0-a"}},  # RestoreMailbox
        # A new ID for the mailbox disk, the log disk, or a data disk that is in service.
        *[{2: shelf_index, 6: {1: INSTALL_DISK, 2: disk_index}}
          for shelf_index in range(3) for disk_index in range(4)],
    ]:
        assert LOCK_REFUSAL in relay_call(api, operation, 403)["message"]
        assert "is a change" in relay_call(api, operation, 400, "queries")["message"]


def write_volumes(view, contents, *options):
    with Gateway(view, list(contents), *options) as gateway:
        for name, data in contents.items():
            gateway.connect(name).pwrite(data, 0)


def start_replications(cluster, remote):
    """Return the contents of the replica's locked snapshot."""
    data = random.randbytes(VOLUME_SIZE)
    connect_sites(cluster, "east", remote, "west")
    connect_sites(remote, "west", cluster, "east")
    write_volumes(remote, {remote.create_volume("replica", VOLUME_SIZE): data})
    cluster.run(*"replication create outbound --group records --to west --every 1s".split())
    remote.run(*"replication create inbound --volume replica --to east --every 1s".split())
    wait_for_update(cluster, "inbound")
    cluster.run("snapshot", "create", "replica@safe", "--lock", "1d")
    write_volumes(remote, {"replica": bytes(VOLUME_SIZE)})
    wait_for_update(cluster, "inbound")
    return data


def test_every_command_and_route_is_classified():
    commands = dict(list_commands())
    classified = [*classes.HARMLESS_COMMANDS, *classes.NODE_COMMANDS, *classes.DESTRUCTIVE_COMMANDS]
    assert sorted(classified) == sorted(commands), "edit tests/harness/command_classes.py"
    for name, options in commands.items():
        lines = classes.DESTRUCTIVE_COMMANDS.get(name, classes.Destructive())
        all_lines = [*lines.allowed, *lines.failing, *lines.guarded]
        assert all(line.startswith(name) for line in all_lines)
        assert all_lines or name not in classes.DESTRUCTIVE_COMMANDS
        if name not in classes.NODE_COMMANDS:
            assert options & classes.DESTRUCTIVE_OPTIONS <= set(" ".join(all_lines).split()), name
            assert options & classes.GUARDED_OPTIONS <= set(" ".join(lines.guarded).split()), name
    # test_api.py compares OPERATIONS with the manager's routes.
    routes = [*classes.HARMLESS_ROUTES, *classes.DESTRUCTIVE_ROUTES, *classes.GUARDED_ROUTES]
    assert sorted(routes) == sorted(
        f"{method} {path}" for method, path in OPERATIONS if method != "GET")


def test_locked_snapshots_restore_everything_after_every_destructive_command(
        unstarted_cluster, second_cluster):
    cluster = unstarted_cluster.start("--pairs", 2, pool_size="128M",
                                      settings=STALL_TOLERANT_SETTINGS)
    contents = {name: random.randbytes(VOLUME_SIZE) for name in ("data", "log")}
    for name in contents:
        cluster.create_volume(name, VOLUME_SIZE)
    write_volumes(register_host(cluster, "db1", *contents), contents)
    for line in ("group create records --volume data --volume log",
                 "snapshot create safe --group records --lock 1d", "token create colleague"):
        cluster.run(*line.split())
    replica_data = start_replications(cluster, second_cluster.start(pool_size="128M"))
    (cluster.directory / "encryption-key.new").touch(0o600)
    (cluster.directory / "encryption-key.new").write_text("1" * 64)
    (cluster.directory.parent / "decoy.toml").write_text(
        '[[volumes]]\nname = "decoy"\nsize = "1M"\n[[hosts]]\nname = "decoy"\n')
    thief = create_operator(cluster, "stolen", "administrator")
    accomplice = create_operator(thief, "accomplice", "administrator")

    write_volumes(thief, {name: bytes(VOLUME_SIZE) for name in contents}, "--force")
    cluster.run("snapshot", "create", "daily", "--group", "records")
    cluster.run(*"schedule create hourly --group records --every 1000h --keep 1".split())
    send_guarded_calls(ApiClient(cluster, get_token(thief)))
    values = {"directory": cluster.directory.parent, "disk": cluster.list_disks()[0]["name"]}
    for name, lines in classes.DESTRUCTIVE_COMMANDS.items():
        if name == "takeover":
            wait_for_redundancy(cluster)
        for line in lines.guarded:
            result = thief.run(*line.format(**values).split(), expected_status=1)
            assert LOCK_REFUSAL in result.stderr, line
        for line in lines.failing:
            result = thief.run(*line.format(**values).split(), expected_status=1)
            assert not re.search(f"{LOCK_REFUSAL}|needs the role", result.stderr), line
        for line in lines.allowed:
            thief.run(*line.format(**values).split())
    thief.run("volume", "delete", "decoy", "--purge")
    assert cluster.run_json("volume", "list")["volumes"] == []
    assert cluster.run_json("volume", "list", "--deleted")["volumes"] == []

    records = [record for record in read_audit_records(cluster, "manager")
               if record["principal"] == "stolen"]
    for route in (*classes.DESTRUCTIVE_ROUTES, *classes.GUARDED_ROUTES):
        pattern = re.sub(r"\{\w+\}", "[^/]+", route)
        errors = [record.get("error", "") for record in records
                  if re.fullmatch(pattern, f"{record['method']} {record['path']}")]
        assert errors, f"no destructive command has used {route}"
        assert any(LOCK_REFUSAL in error for error in errors) == (route in classes.GUARDED_ROUTES)

    assert cluster.run_json("token", "revoke", "stolen")["revoked"] == ["stolen", "accomplice"]
    for view in (thief, accomplice):
        assert "revoked" in view.run("status", expected_status=1).stderr
    cluster.stop()
    cluster.run_dev("up")
    rescuer = create_operator(cluster, "rescuer", "operator")
    contents["replica"] = replica_data
    for name in contents:
        rescuer.run("volume", "clone", name, "--from", f"{name}@safe")
    with Gateway(register_host(rescuer, "db2", *contents), list(contents)) as gateway:
        for name, data in contents.items():
            assert gateway.connect(name).pread(VOLUME_SIZE, 0) == data


@pytest.mark.cluster_settings(STALL_TOLERANT_SETTINGS)
def test_guard_follows_the_locks_and_spares_the_cluster_secret(cluster):
    administrator = create_operator(cluster, "administrator")
    command = ("pool", "create", "pair0", "--recreate")
    assert "already exists" in administrator.run(*command).stdout
    operator = create_operator(cluster, "operator")
    refusal = operator.run("takeover", "pair0-a", "--accept-data-loss", expected_status=1)
    assert "needs the role administrator" in refusal.stderr

    # The lock is in another pool than the one that the command names.
    cluster.create_volume("data", "1M", "pair0-b")
    cluster.run("snapshot", "create", "safe", "--volume", "data", "--lock", "1h")
    refusal = administrator.run("pool", "create", POOL, "--recreate", expected_status=1)
    assert "pool pair0-b-pool0 has locked snapshots" in refusal.stderr
    cluster.run(*command)


def test_pool_that_does_not_answer_counts_as_having_locks(unstarted_cluster):
    cluster = unstarted_cluster.start("--pairs", 2, pool_size="128M")
    administrator = create_operator(cluster, "administrator")
    stop_controllers(cluster, "pair1")
    for line in ("takeover pair0-a --accept-data-loss", "loss discard pair0-a-pool0 --yes",
                 "pair remove pair1", "pool create pair1 --recreate", "key rotate"):
        refusal = administrator.run(*line.split(), expected_status=1)
        assert "pool pair1-a-pool0 does not answer" in refusal.stderr, line


def test_relay_refuses_what_no_command_sends(cluster):
    api = ApiClient(cluster, get_token(create_operator(cluster, "administrator")))
    for operation in [{5: {510: {}}},  # CreatePool
                      {5: {341: {1: "a forged action"}}},  # RecordAction
                      {5: {999: {}}}, {}, {6: {1: WRITE_MAILBOX}},
                      {7: {1: "/manager-records"}}]:
        assert "does not relay" in relay_call(api, operation, 403)["message"]
    assert "exceed" in relay_call(api, {6: {1: GROW_DISKS, 3: 2**50}}, 400)["message"]
    relay_call(api, {2: 2, 5: {1: {}}}, 404)
    api.send_request("POST", "/v1/relay/queries", {"calls": ["!"]}, 400)
    reader = ApiClient(cluster, get_token(create_operator(cluster, "read-only")))
    relay_call(reader, {5: {1: {}}}, 200, "queries")  # GetStatus
    relay_call(reader, {5: {2: {}}}, 400, "queries")  # HandOver
    relay_call(reader, {5: {2: {}}}, 403)
    # An operator's token passes the route, but not the check of the call.
    operator = ApiClient(cluster, get_token(create_operator(cluster, "operator")))
    assert "needs the role" in relay_call(operator, {5: {71: {}}}, 403)["message"]
