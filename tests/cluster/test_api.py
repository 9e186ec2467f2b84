"""The REST API against its OpenAPI description, and its tokens and audit log."""

import json
import re

import jsonschema
import yaml

from harness.api import ApiClient
from harness.cluster import REPOSITORY_ROOT
from harness.tokens import ROLES

DESCRIPTION = yaml.safe_load((REPOSITORY_ROOT / "docs" / "openapi.yaml").read_text())
OPERATIONS = {
    (method.upper(), path): operation
    for path, item in DESCRIPTION["paths"].items()
    for method, operation in item.items()
    if method != "parameters"
}


def validate_content(value, described_message):
    schema = described_message["content"]["application/json"]["schema"]
    jsonschema.validate(value, {**schema, "components": DESCRIPTION["components"]})


def validate_error(value):
    validate_content(value, DESCRIPTION["components"]["responses"]["Error"])


def fill_path(path, name):
    return re.sub(r"\{\w+\}", name, path)


def create_token(cluster, name, role):
    return cluster.run("token", "create", name, "--role", role).stdout.strip()


def test_routes_and_roles_match_the_description(cluster):
    routes = ApiClient(cluster).send_request("GET", "/v1/routes")["routes"]
    roles = {(route["method"], route["path"]): route["role"]
             for route in routes if route["path"].startswith("/v1/")}
    assert roles == {key: operation["x-role"] for key, operation in OPERATIONS.items()}

    clients = {role: ApiClient(cluster, create_token(cluster, role, role)) for role in ROLES}
    unknown = ApiClient(cluster, "read-only~" + "0" * 64)
    for (method, path), role in roles.items():
        if role != "anonymous":
            validate_error(unknown.send_request(method, fill_path(path, "x"), expected_status=401))
        for lower_role in ROLES[:ROLES.index(role)] if role in ROLES else ():
            validate_error(
                clients[lower_role].send_request(method, fill_path(path, "x"), expected_status=403))


def test_requests_and_responses_match_the_description(cluster):
    api = ApiClient(cluster)
    snapshots = {"name": "first", "volumes": ["db"]}
    for method, path, name, body in [
        ("POST", "/v1/volumes", "", {"name": "db", "size_bytes": 4096, "controller": "pair0-b"}),
        ("PUT", "/v1/volumes/{name}/size", "db", {"size_bytes": 8192}),
        ("PATCH", "/v1/volumes/{name}/limits", "db", {"iops": 5}),
        ("POST", "/v1/snapshots", "", snapshots),
        ("POST", "/v1/snapshots/restore", "", snapshots),
        ("POST", "/v1/groups", "", {"name": "set", "volumes": ["db"]}),
        ("POST", "/v1/groups/{name}/add", "set", {"volumes": ["db"]}),
        ("GET", "/v1/groups/{name}", "set", None),
        ("POST", "/v1/snapshots", "", {"name": "locked", "group": "set", "lock_seconds": 60}),
        ("POST", "/v1/snapshots/lock", "", {"name": "locked", "group": "set", "lock_seconds": 600}),
        ("POST", "/v1/schedules", "",
         {"name": "hourly", "group": "set", "interval_seconds": 3600, "keep": 1}),
        ("POST", "/v1/volumes/{name}/clones", "db@first", {"name": "copy"}),
        ("POST", "/v1/volumes/{name}/refresh", "copy", {"from": "db@locked"}),
        ("POST", "/v1/hosts", "", {"name": "db1"}),
        ("PATCH", "/v1/hosts/{name}", "db1", {"nqn": "nqn.2014-08.example:db1"}),
        ("POST", "/v1/hosts/{name}/credential", "db1", None),
        ("POST", "/v1/hosts/{name}/secrets", "db1", None),
        ("PATCH", "/v1/hosts/{name}/labels", "db1", {"labels": {"site": "east"}}),
        ("PUT", "/v1/hosts/{name}/group", "db1", {"group": "copy"}),
        ("PUT", "/v1/volumes/{name}/host-groups/{group}", "copy", {"read_only": True}),
        ("PATCH", "/v1/volumes/{name}/labels", "copy", {"labels": {"site": "east", "old": None}}),
        ("POST", "/v1/volumes/{name}/rename", "copy", {"name": "renamed"}),
        ("POST", "/v1/hosts/{name}/overlap", "db1", {"duration_seconds": 60}),
        ("DELETE", "/v1/hosts/{name}/overlap", "db1", None),
        ("PUT", "/v1/volumes/{name}/writer", "db", {"host": ""}),
        ("PUT", "/v1/volumes/{name}/shared", "db", {"shared": True}),
        ("GET", "/v1/volumes/{name}", "db", None),
        ("GET", "/v1/volumes/{name}/location", "db%40first", None),
        ("PUT", "/v1/pairs/{name}", "pair0", None),
        ("POST", "/v1/catalog/rebuild", "", None),
        ("POST", "/v1/tokens", "", {"name": "monitor", "role": "read-only"}),
        *[(method, path, "", None) for (method, path), operation in OPERATIONS.items()
          if method == "GET" and "{" not in path
          and "application/json" in operation["responses"]["200"]["content"]],
        ("DELETE", "/v1/schedules/{name}", "hourly", None),
        ("DELETE", "/v1/groups/{name}", "set", None),
        ("DELETE", "/v1/tokens/{name}", "monitor", None),
        ("DELETE", "/v1/volumes/{name}", "db", None),
        ("GET", "/v1/deleted-volumes", "", None),
        ("POST", "/v1/snapshots/delete", "", snapshots),
    ]:
        operation = OPERATIONS[method, path]
        if body is not None:
            validate_content(body, operation["requestBody"])
        response = api.send_request(method, fill_path(path, name), body)
        validate_content(response, operation["responses"]["200"])
    validate_error(api.send_request("DELETE", "/v1/pairs/pair0", expected_status=409))


def test_malformed_requests_are_refused_with_the_cause(cluster):
    api = ApiClient(cluster)
    valid = {"name": "db", "size_bytes": 4096}
    for body, headers, status, expected_text in [
        (b"{", {}, 400, "JSON object"),
        (b"\xff", {}, 400, "JSON object"),
        (b'{"name":' + b"[" * 20000 + b"]" * 20000 + b"}", {}, 400, "arrays"),
        ({"name": "db"}, {}, 400, "size_bytes"),
        (valid | {"size_bytes": -512}, {}, 400, "non-negative"),
        (valid | {"size_bytes": (1 << 50) + 512}, {}, 400, "at most"),
        (valid | {"name": 7}, {}, 400, "string"),
        *[(valid | {"name": name}, {}, 400, "invalid") for name in ("", "-a", "a@b", "z" * 64)],
        (valid | {"colour": "red"}, {}, 400, "colour"),
        (valid, {"Request-Timeout": "soon"}, 400, "soon"),
        (valid, {"Idempotency-Key": "k" * 200}, 400, "128"),
        (b" " * 70000, {}, 413, "65536"),
        (valid, {"Cookie": "c" * 20000}, 431, "16384"),
        (None, {"Content-Encoding": "gzip"}, 411, "encoding"),
    ]:
        error = api.send_request("POST", "/v1/volumes", body, status, headers)
        validate_error(error)
        assert expected_text in error["message"]
    validate_error(api.send_request("GET", "/v2/volumes", expected_status=404))
    assert api.send_request("GET", "/v1/volumes")["volumes"] == []


def test_only_described_query_parameters_are_accepted(cluster):
    api = ApiClient(cluster)
    for (method, path), operation in OPERATIONS.items():
        parameters = [*DESCRIPTION["paths"][path].get("parameters", []),
                      *operation.get("parameters", [])]
        names = [parameter["name"] for parameter in parameters if parameter.get("in") == "query"]
        error = api.send_request(method, fill_path(path, "x") + "?name=y", expected_status=400)
        assert error["message"] == (
            f'query parameter "name" is unknown; {method} {path} has {", ".join(names) or "none"}')


def test_repeated_request_with_one_key_is_applied_once(cluster):
    api = ApiClient(cluster)
    headers = {"Idempotency-Key": "first"}
    for _ in range(2):
        cluster.create_volume("db")
        api.send_request("DELETE", "/v1/volumes/db", headers=headers)
    cluster.run("volume", "show", "db")
    api.send_request("DELETE", "/v1/volumes/other", expected_status=404, headers=headers)


def test_tokens_are_revocable_audited_and_never_stored(cluster):
    token = create_token(cluster, "deploy", "administrator")
    cluster.run("token", "create", "deploy", expected_status=1)
    assert cluster.run("token", "list").stdout.split()[4:6] == ["deploy", "administrator"]
    api = ApiClient(cluster, token)
    api.send_request("POST", "/v1/volumes", {"name": "db", "size_bytes": 4096})
    api.send_request("GET", "/v1/volumes")
    api.send_request("DELETE", f"/v1/tokens/{token}", expected_status=404)
    cluster.run("token", "revoke", "deploy")
    api.send_request("GET", "/v1/volumes", expected_status=401)

    lines = (cluster.directory / "manager" / "audit.log").read_text().splitlines()
    records = [json.loads(line) for line in lines[-4:]]
    assert [(record["principal"], record["status"]) for record in records] == [
        ("deploy", 200), ("deploy", 404), ("(cluster secret)", 200), ("", 401)]
    assert records[0]["body"]["name"] == "db"
    assert records[0]["client"] == "127.0.0.1"
    secrets = [token.partition("~")[2].encode(), ApiClient(cluster).token.encode()]
    for pattern in ("log/*", "manager/*.log", "etcd/member/wal/*.wal"):
        for path in cluster.directory.glob(pattern):
            assert not any(secret in path.read_bytes() for secret in secrets), path


def test_no_change_ignores_an_unknown_option(cluster):
    api = ApiClient(cluster)
    cluster.run("host", "create", "db1", "--output", cluster.directory / "db1.toml")
    for method, path in OPERATIONS:
        if method != "GET":
            error = api.send_request(method, fill_path(path, "db1"), {"later_option": True},
                                     expected_status=400)
            assert "later_option" in json.dumps(error), f"{method} {path}"
