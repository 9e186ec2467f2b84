import re
import socket
import subprocess
import tomllib
from http.client import HTTPConnection

import nbd
import pytest
from prometheus_client.parser import text_string_to_metric_families

from harness.cluster import REPOSITORY_ROOT
from harness.gateway import Gateway
from harness.ports import PORTS_PER_RANGE, listen_on_port
from harness.waiting import wait_until

RULES_PATH = REPOSITORY_ROOT / "monitoring" / "alerts.yml"
POOL = "pair0-a-pool0"


def run_promtool(*arguments, input_text=None):
    subprocess.run(["promtool", *arguments], input=input_text, text=True, check=True)


def get_metrics_ports(cluster):
    config = tomllib.loads(cluster.config_path.read_text())
    pair = config["pairs"][0]
    nodes = pair["controllers"] + pair["shelves"] + config["managers"]
    addresses = {node["name"]: node["metrics_address"] for node in nodes}
    for node in pair["controllers"]:
        addresses[f"{node['name']}-watchdog"] = node["watchdog_metrics_address"]
    return {name: int(address.removeprefix("127.0.0.1:")) for name, address in addresses.items()}


def fetch_path(port, path):
    """Return the status and the body, once port accepts connections."""

    def send_request():
        connection = HTTPConnection("127.0.0.1", port)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()
        except ConnectionRefusedError:
            return None
        finally:
            connection.close()

    return wait_until(send_request, f"port {port} answers")


def wait_for_metric(port, name, expected_value, **labels):
    def has_expected_value():
        families = text_string_to_metric_families(fetch_path(port, "/metrics")[1])
        return {expected_value} == {
            sample.value for family in families for sample in family.samples
            if sample.name == f"pairstore_{name}" and labels.items() <= sample.labels.items()
        }

    wait_until(has_expected_value, f"{name}{labels} is {expected_value}")


def test_alert_rules_pass_their_unit_tests():
    run_promtool("check", "rules", "--lint-fatal", RULES_PATH)
    run_promtool("test", "rules", RULES_PATH.with_name("alerts_test.yml"))


def test_processes_export_the_metrics_of_the_rules_and_the_manual(cluster, base_port):
    volume = cluster.create_volume("patient-4711")
    gateway_port = base_port + PORTS_PER_RANGE - 2
    exported_names = set()
    with Gateway(cluster, [volume], "--metrics-address", f":{gateway_port}"):
        for port in [gateway_port, *get_metrics_ports(cluster).values()]:
            wait_until(lambda: fetch_path(port, "/health") == (200, "ok\n"))
            text = fetch_path(port, "/metrics")[1]
            run_promtool("check", "metrics", input_text=text)
            assert volume not in text
            exported_names.update(re.findall(r"# TYPE (\w+)", text))
    assert set(re.findall(r"pairstore_\w+", RULES_PATH.read_text())) <= exported_names
    manual = (REPOSITORY_ROOT / "docs" / "monitoring.md").read_text()
    section = manual.partition("## Metrics and health")[2]
    assert set(re.findall(r"`(pairstore_\w+)`", section)) == exported_names


def test_reported_capacity_is_limited_until_the_disks_grow(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start(pool_size="32M", journal_size="8M").stop()
    config = re.sub("data_disk_size = .*", "", cluster.config_path.read_text())
    cluster.config_path.write_text(config.replace('capacity = "32M"', 'capacity = "128M"'))
    cluster.run_dev("up")
    port = get_metrics_ports(cluster)["pair0-a"]
    [pool] = cluster.get_pools("pair0-a")
    assert 32 * 2**20 <= pool["capacity_bytes"] < 64 * 2**20
    wait_for_metric(port, "pool_capacity_bytes", pool["capacity_bytes"], pool=POOL)

    cluster.run("disk", "grow")
    cluster.wait_for_pools(capacity_bytes=128 * 2**20)
    wait_for_metric(port, "pool_capacity_bytes", 128 * 2**20, pool=POOL)


def test_counters_match_the_requests(cluster, start_gateway):
    port = get_metrics_ports(cluster)["pair0-a"]
    handle = start_gateway(cluster.create_volume("data")).connect("data")
    for index in range(10):
        handle.pwrite(b"x" * 8192, index * 8192)
    handle.pread(4096, 0)
    wait_for_metric(port, "pool_written_bytes_total", 81920, pool=POOL)
    wait_for_metric(port, "pool_store_written_bytes_total", 81920, pool=POOL, source="host_data")
    wait_for_metric(port, "pool_read_bytes_total", 4096, pool=POOL)
    wait_for_metric(port, "pool_requests_total", 1, pool=POOL, operation="read")
    wait_for_metric(
        port, "pool_request_duration_seconds_bucket", 10, pool=POOL, operation="write", le="+Inf")
    wait_for_metric(port, "pool_request_errors_total", 0)
    cluster.run("volume", "delete", "data", "--force")
    with pytest.raises(nbd.Error):
        handle.pread(4096, 0)
    wait_for_metric(port, "pool_request_errors_total", 1, pool=POOL, operation="read")


def test_gauges_follow_faults(cluster):
    ports = get_metrics_ports(cluster)
    wait_for_metric(ports["pair0-b"], "pool_takeover_ready", 1, pool=POOL)
    wait_for_metric(ports["pair0-a"], "pool_mirror_state", 1, state="in_sync")
    wait_for_metric(ports["pair0-a"], "disk_in_service", 1)
    disk = f"pair0-shelf1/{POOL}-data0"
    cluster.run("disk", "fail", disk)
    wait_for_metric(ports["pair0-a"], "disk_in_service", 0, disk=disk)
    cluster.run_dev("kill", "pair0-shelf1", "pair0-b-watchdog")
    wait_for_metric(ports["pair0-a"], "pool_shelf_up", 0, shelf="pair0-shelf1")
    wait_for_metric(ports["pair0-a"], "pool_partner_watchdog_up", 0)
    cluster.run_dev("kill", "pair0-a")
    wait_for_metric(ports["pair0-a-watchdog"], "watchdog_controller_state", 1, state="exited")
    wait_for_metric(ports["pair0-b"], "pool_serving", 1)
    wait_for_metric(ports["pair0-b"], "pool_on_home_owner", 0, pool=POOL)
    wait_for_metric(ports["pair0-b"], "pool_mirror_state", 1, state="stale")
    wait_for_metric(ports["pair0-b"], "pool_takeover_ready", 0)


def test_blocked_checkpoint_shows_in_metrics_and_status(cluster):
    port = get_metrics_ports(cluster)["pair0-a"]
    wait_for_metric(port, "pool_checkpoint_blocked", 0, pool=POOL)
    cluster.run("disk", "fail", f"pair0-shelf0/{POOL}-data0")
    cluster.run_dev("kill", "pair0-shelf1")
    wait_for_metric(port, "pool_checkpoint_blocked", 1, pool=POOL)
    assert re.search(f"{POOL} +Checkpoints fail.*too few data disks", cluster.run("status").stdout)
    cluster.run_dev("start", "pair0-shelf1")
    wait_for_metric(port, "pool_checkpoint_blocked", 0, pool=POOL)
    cluster.wait_for_pools(checkpoint_obstacle="")


def test_other_requests_are_refused(cluster):
    port = get_metrics_ports(cluster)["pair0-a"]
    assert fetch_path(port, "/")[0] == 404
    with socket.create_connection(("127.0.0.1", port)) as connection:
        connection.sendall(b"not HTTP\r\n\r\n")
        assert connection.recv(4096).startswith(b"HTTP/1.1 400")
    wait_for_metric(port, "loop_responsive", 1)


def test_node_serves_although_its_metrics_port_is_taken(cluster):
    cluster.run_dev("kill", "pair0-a")
    with listen_on_port(get_metrics_ports(cluster)["pair0-a"]):
        cluster.run_dev("start", "pair0-a")
        wait_until(lambda: "running without metrics" in cluster.read_logs()["pair0-a"])
    cluster.run("giveback", "pair0-a")
