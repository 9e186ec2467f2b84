"""A local cluster with TLS forced on, and the confinement of its secrets."""

import contextlib
import ssl
import subprocess
import tomllib
from pathlib import Path

import pytest

from harness.gateway import Gateway
from harness.hosts import read_audit_records, register_host
from harness.tls import connect_with_tls, list_listeners
from harness.waiting import wait_until

pytestmark = pytest.mark.cluster_settings({"tls.mode": "always"})


def test_every_listener_presents_its_own_certificate(cluster):
    for name, address in list_listeners(cluster):
        with connect_with_tls(cluster, name, address, client_name="manager") as connection:
            assert connection.version() == "TLSv1.3"


@pytest.mark.parametrize("client_name", [None, "pair0-shelf0"])
def test_etcd_accepts_only_the_certificates_of_managers(cluster, client_name):
    with pytest.raises((ssl.SSLError, ConnectionError)):
        with connect_with_tls(cluster, *list_listeners(cluster)[-1], client_name) as connection:
            connection.recv(1)


def test_host_file_suffices_through_a_takeover_of_a_pair_added_later(cluster):
    host = register_host(cluster, "db1")
    cluster.run_dev("add-pair")
    cluster.run("volume", "map", cluster.create_volume("data", controller="pair1-a"), "db1")
    with Gateway(host, ["data"]) as gateway:
        handle = gateway.connect("data")
        data = bytes(range(256)) * 16384
        handle.pwrite(data, 0)
        cluster.run_dev("kill", "pair1-a")
        assert handle.pread(len(data), 0) == data


def test_missing_certificates_name_the_command_that_creates_them(cluster):
    directory = cluster.directory / "certificates"
    assert all(path.stat().st_mode & 0o777 == 0o600 for path in directory.glob("*.key"))
    cluster.run_dev("kill", "pair0-shelf0")
    (directory / "pair0-shelf0.crt").unlink()
    assert "certificates create" in cluster.run("shelf", "pair0-shelf0", expected_status=1).stderr
    assert cluster.run("certificates", "create").stdout == f"{directory}/pair0-shelf0.crt\n"
    cluster.run_dev("start", "pair0-shelf0")
    (directory / "ca.crt").unlink()
    assert "certificates create" in cluster.run("status", expected_status=1).stderr


@pytest.mark.cluster_settings({"tls.mode": "always", "connections.max_count_per_host": 8})
def test_host_at_its_connection_limit_does_not_stall_another(cluster):
    greedy = register_host(cluster, "greedy", cluster.create_volume("first"))
    other = register_host(cluster, "other", cluster.create_volume("second"))
    epochs = [pool["epoch"] for pool in cluster.get_pools()]
    with contextlib.ExitStack() as stack:
        for _ in range(200):
            stack.enter_context(connect_with_tls(cluster, *list_listeners(cluster)[0]))
        load = stack.enter_context(subprocess.Popen(
            greedy.make_command("bench", "first", "--hosts", 100, "--duration", "60s"),
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        stack.callback(load.kill)
        wait_until(lambda: any("omitted_count" in record and record["principal"] == "greedy"
                               for record in read_audit_records(cluster, "pair0-a")))
        other.run("bench", "second", "--hosts", 2, "--duration", "500ms")
        cluster.run("host", "delete", "greedy")
    assert "limit of 8 connections" in str(read_audit_records(cluster, "pair0-a"))
    assert [pool["epoch"] for pool in cluster.get_pools()] == epochs


def test_no_secret_reaches_a_log_an_output_or_a_command_line(cluster):
    host = register_host(cluster, "db1", cluster.create_volume("data"))
    host_text = host.config_path.read_text()
    secrets = [(cluster.directory / name).read_text() for name in ("secret", "encryption-key")]
    secrets += [path.read_text().splitlines()[2] for path in cluster.directory.glob("cert*/*.key")]
    assert not any(secret in host_text for secret in secrets)
    secrets += [value for key, value in tomllib.loads(host_text)["host"].items() if "secret" in key]
    secrets.append(cluster.run_json("token", "create", "monitor")["token"].split("~")[1])

    with Gateway(host, ["data"]) as gateway:
        gateway.connect("data").pwrite(bytes(512), 0)
        process_ids = [int(path.read_text()) for path in cluster.directory.glob("run/*.pid")]
        texts = [Path(f"/proc/{process_id}/cmdline").read_text()
                 for process_id in [gateway.process.pid, *process_ids]]
    results = [cluster.run("host", "export", "db1", "--output", host.config_path, "--json"),
               cluster.run("host", "list"), cluster.run("token", "list")]
    for old, new in [('name = "db1"', 'name = "db2"'), ('\nsecret = "', "\nsecret = ")]:
        host.config_path.write_text(host_text.replace(old, new))
        results.append(host.run("attach", "data", "--socket", "/tmp/unused.sock",
                                expected_status=1))
    cluster.stop()
    texts += [result.stdout + result.stderr for result in results]
    texts += [path.read_text() for path in cluster.directory.glob("*/*.log")]
    assert any("authentication failed" in text for text in texts)
    assert not [text for text in texts if any(secret in text for secret in secrets)]
