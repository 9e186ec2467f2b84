"""What the credentials of hosts, tokens and remotes can be made to do."""

import base64
import json
import os
import re

import nbd
import pytest

from cluster.etcd import send_range_request
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.host_connection import HostConnection
from harness.hosts import register_host
from harness.moves import list_moves
from harness.native_protocol import (COMMAND_OPCODE, encode_field, encode_fixed64_field,
                                     execute_commands)
from harness.tokens import create_operator
from harness.waiting import wait_until

pytestmark = pytest.mark.cluster_settings(STALL_TOLERANT_SETTINGS)

REFUSAL = b"needs the cluster file"
RELEASE_CLAIMS = encode_field(2, b"")
ACCESS_FIELD, MOVE_FIELD, PROTECTION_FIELD = 40, 50, 190


def export_remote(cluster):
    """Return a host's view that has the credential of the remote east."""
    path = cluster.directory / "east.json"
    cluster.run("remote", "export", "east", "--output", path)
    credential = json.loads(path.read_text())
    remote = register_host(cluster, "template")
    text = remote.config_path.read_text().replace('"template"', '"remote.east"')
    for key in ("credential_id", "secret"):
        text = re.sub(f"(?m)^{key} = .*", f'{key} = "{credential[key]}"', text)
    remote.config_path.write_text(re.sub(r"(?m)^nvme_.*secret = .*", "", text))
    return remote


def test_no_host_route_changes_the_host_of_a_token_or_a_remote(cluster):
    cluster.create_volume("data", "1M")
    cluster.run("snapshot", "create", "data@first")
    export_remote(cluster)
    with Gateway(create_operator(cluster, "backup"), ["data@first"]):
        pass
    hosts, operator = cluster.run_json("host", "list"), create_operator(cluster, "operator")
    output = f"--output {cluster.directory}/host.toml"
    for name in ("token.backup", "remote.east"):
        for line in (f"host set-nqn {name} --nqn nqn.2027-01.test:a --allow-nqn-alone",
                     f"host set-iqn {name} --iqn iqn.2027-01.test:a", f"host label {name} a=b",
                     f"host rotate {name} {output}", f"host rotate {name} --overlap 1h {output}",
                     f"host finish-rotation {name}", f"host set-group {name} databases",
                     f"host export {name} {output}", f"volume map data {name}"):
            assert "belongs to a" in operator.run(*line.split(), expected_status=1).stderr, line
    assert "reserved" in cluster.run("host", "create", "remote.west", *output.split(),
                                     expected_status=1).stderr
    assert cluster.run_json("host", "list") == hosts
    assert cluster.run_json("volume", "show", "data")["hosts"] == []
    cluster.run("volume", "unmap", "data@first", "token.backup")


def test_stored_mapping_gives_a_remote_no_data(cluster):
    cluster.create_volume("data", "1M")
    remote = export_remote(cluster)
    # As the manager of release 0.2.0 could.
    record = base64.b64decode(
        send_range_request(cluster, "range", "hosts/remote.east")["kvs"][0]["value"])
    mapping = encode_field(4, encode_field(1, record)) + encode_field(9, "data")
    execute_commands(cluster, [encode_field(ACCESS_FIELD, mapping)])
    with Gateway(remote, ["data"], "--read-only") as gateway:
        with pytest.raises(nbd.Error, match="not permitted"):
            gateway.connect("data").pread(512, 0)


def test_host_sends_only_its_own_operations_and_fields(cluster):
    release = encode_field(ACCESS_FIELD, RELEASE_CLAIMS)
    update = encode_field(PROTECTION_FIELD, encode_field(300, encode_field(10, b"")))
    with HostConnection(register_host(cluster, "db1").config_path) as connection:
        for command in (release + encode_field(33, encode_field(1, "pairs") + encode_field(2, 1)),
                        release + encode_fixed64_field(1400, 1), release + encode_field(41, 1),
                        release + encode_field(31, 0), update,
                        encode_field(ACCESS_FIELD, RELEASE_CLAIMS + encode_field(9, "data@a"))):
            assert REFUSAL in connection.execute_request(COMMAND_OPCODE, command)[1]
        assert connection.execute_request(COMMAND_OPCODE, release)[0] == 0
    with HostConnection(export_remote(cluster).config_path) as connection:
        for command in (release, update + encode_fixed64_field(1400, 1)):
            assert REFUSAL in connection.execute_request(COMMAND_OPCODE, command)[1]


def test_host_cannot_activate_the_move_of_another_host(cluster):
    with Gateway(cluster, [cluster.create_volume("data", "8M", "pair0-b")]) as gateway:
        gateway.connect("data").pwrite(os.urandom(8 << 20), 0)
    cluster.run(*"volume move data --to pair0-a --no-wait --max-bandwidth 64K".split())
    wait_until(lambda: int(list_moves(cluster)[0]["copied_bytes"]), "the move copies")
    move_id = int(list_moves(cluster)[0]["id"][:16], 16)
    command = encode_field(MOVE_FIELD, encode_fixed64_field(1, move_id) + encode_field(11, b""))
    with HostConnection(register_host(cluster, "db1").config_path) as connection:
        assert b"no volume of move" in connection.execute_request(COMMAND_OPCODE, command)[1]
