"""Placement, limits, growth and rolling restart."""

import json
import os
import shutil
import subprocess
import sys
import time

import pytest

from cluster.etcd import read_prefix, write_keys
from harness.api import ApiClient
from harness.bench_process import BenchProcess
from harness.cluster import CONTROLLERS, REPOSITORY_ROOT, SHELVES, STALL_TOLERANT_SETTINGS, Cluster
from harness.gateway import Gateway
from harness.waiting import wait_until
from harness.writer import MEBIBYTE, VerifyingWriter


def create_placed_volume(cluster, name, size="64M"):
    return cluster.run_json("volume", "create", name, "--size", size)["home_owner"]


def measure_writes(handle, write_count, length):
    start_time = time.monotonic()
    for _ in range(write_count):
        handle.pwrite(b"x" * length, 0)
    return time.monotonic() - start_time


def test_limits_are_enforced_across_a_takeover(cluster, start_gateway):
    handle = start_gateway(cluster.create_volume("db")).connect("db")
    cluster.run("volume", "limit", "db", "--iops", 20, "--weight", 300)
    assert "20 IOPS, weight 300" in cluster.run("volume", "show", "db").stdout
    cluster.run_dev("kill", "pair0-a")
    assert measure_writes(handle, 60, 4096) > 1.5
    volume = cluster.run_json("volume", "limit", "db", "--iops", 0, "--bandwidth", "2M")
    assert volume["limits"] == {"iops": 0, "bytes_per_second": 2 * MEBIBYTE, "weight": 300}
    assert measure_writes(handle, 24, MEBIBYTE // 4) > 1.5
    cluster.run("volume", "limit", "db", "--weight", 0, expected_status=1)
    cluster.run("volume", "limit", "db", "--iops", "many", expected_status=2)


def test_host_with_an_old_cluster_file_uses_an_added_pair(cluster, tmp_path):
    host_view = Cluster(tmp_path / "host")
    host_view.directory.mkdir()
    for name in ("cluster.toml", "secret"):
        shutil.copy(cluster.directory / name, host_view.directory)
    assert {create_placed_volume(cluster, name) for name in ("a", "b")} == set(CONTROLLERS)
    manager_id = cluster.get_process_id("manager")
    cluster.run_dev("add-pair")
    assert {create_placed_volume(cluster, name) for name in ("c", "d")} == {"pair1-a", "pair1-b"}
    assert cluster.get_process_id("manager") == manager_id

    cluster.run_dev("kill", *CONTROLLERS)
    cluster.create_volume("e", controller="pair1-a")
    with Gateway(host_view, ["c"]) as gateway:
        VerifyingWriter(gateway.connect("c")).write_batch()
    assert "pair9" in cluster.run("pair", "add", "pair9", expected_status=1).stderr


@pytest.mark.cluster_settings({"placement.survivor_writes_per_second": 50})
def test_overloaded_pair_is_reported_and_gets_no_volumes(cluster):
    cluster.run_dev("add-pair")
    with BenchProcess(cluster, cluster.create_volume("hot", "1M"), rate=500, duration="1h"):
        wait_until(lambda: "Could not carry a takeover" in cluster.run("status").stdout)
        cluster.run("catalog", "rebuild")  # Also measures the load.
        owners = {create_placed_volume(cluster, f"new{index}", "1T") for index in range(6)}
    assert owners == {"pair1-a", "pair1-b"}


def test_rolling_restart_runs_a_new_binary_under_load(unstarted_cluster, start_gateway):
    cluster = unstarted_cluster
    original_binary, cluster.binary = cluster.binary, cluster.directory / "bin" / "pairstore"
    cluster.binary.parent.mkdir()
    shutil.copy(original_binary, cluster.binary)
    cluster.start("--pairs", 2)
    writer = VerifyingWriter(start_gateway(cluster.create_volume("db")).connect("db"))
    writer.start_load()
    cluster.binary.unlink()
    shutil.copy(original_binary, cluster.binary)

    def list_upgraded_controllers():
        return [name for name in (*CONTROLLERS, "pair1-a", "pair1-b")
                if os.path.samefile(f"/proc/{cluster.get_process_id(name)}/exe", cluster.binary)]

    cluster.run_dev("kill", "pair1-b-watchdog")
    assert "--from pair1" in cluster.run("rolling-restart", expected_status=1).stderr
    assert list_upgraded_controllers() == list(CONTROLLERS)
    cluster.run_dev("start", "pair1-b-watchdog")
    wait_until(lambda: cluster.get_node("pair1-b")["watchdog"] == "up")
    cluster.run("rolling-restart", "--from", "pair1")
    assert len(list_upgraded_controllers()) == 4
    assert all(pool["current_owner"] == pool["home_owner"] for pool in cluster.get_pools())
    writer.verify_contents()


def test_rolling_restart_of_all_nodes_runs_a_new_binary(unstarted_cluster, start_gateway):
    cluster = unstarted_cluster
    original_binary, cluster.binary = cluster.binary, cluster.directory / "bin" / "pairstore"
    cluster.binary.parent.mkdir()
    shutil.copy(original_binary, cluster.binary)
    cluster.start("--pairs", 2, pool_size="128M")
    writer = VerifyingWriter(start_gateway(cluster.create_volume("db")).connect("db"))
    writer.start_load()
    program_path = cluster.binary
    cluster.binary = original_binary

    def list_nodes():
        status = cluster.get_status()
        return [node for kind in ("controllers", "watchdogs", "shelves", "managers")
                for node in status[kind]]

    version = cluster.run("--version").stdout.split()[1]
    wait_until(lambda: [node["version"] for node in list_nodes()] == [version] * 15)
    program_path.unlink()
    shutil.copy("/bin/false", program_path)
    error = cluster.run("rolling-restart", "--all", expected_status=1).stderr
    assert "stopped at manager" in error and "could not start" in error

    program_path.unlink()
    shutil.copy(original_binary, program_path)
    cluster.run("rolling-restart", "--all")
    for node in list_nodes():
        assert os.path.samefile(f"/proc/{cluster.get_process_id(node['name'])}/exe", program_path)
    writer.verify_contents()


def test_balance_relieves_a_nearly_full_pool_once(unstarted_cluster):
    cluster = unstarted_cluster.start("--pairs", 2, pool_size="128M")
    for name, size in (("data", "48M"), ("log", "8M"), ("large", "54M")):
        cluster.run("volume", "reserve", cluster.create_volume(name, size))
    cluster.run("group", "create", "records", "--volume", "data", "--volume", "log")

    def plan_moves():
        plan = cluster.run_json("balance", "--dry-run")
        return None if plan["notes"] else [move["volumes"] for move in plan["moves"]]

    wait_until(lambda: plan_moves() == [["large"]], "the plan includes both pairs")
    assert "because pool pair0-a-pool0 is 86% full" in cluster.run("balance").stdout
    assert cluster.run_json("volume", "show", "large")["pool"] != "pair0-a-pool0"
    wait_until(lambda: plan_moves() == [], "the source has freed the space")


def test_measurement_replaces_the_assumed_capacity_and_leaves_no_volume(unstarted_cluster):
    cluster = unstarted_cluster.start(settings={
        **STALL_TOLERANT_SETTINGS, "placement.survivor_writes_per_second": 7})
    api = ApiClient(cluster)

    def get_capacity():
        return api.send_request("GET", "/v1/balance")["pairs"][0]["capacity_writes_per_second"]

    path = "/v1/controllers/pair0-a/measure"
    assert "use 1 to 10" in str(api.send_request("POST", path, {"duration_seconds": 0}, 400))
    api.send_request("POST", "/v1/controllers/absent/measure", {}, 404)
    assert get_capacity() == 7
    # The limit keeps the measurement from disturbing concurrent tests.
    cluster.run_dev("throttle", *SHELVES, "--rate", "16M")
    capacity = api.send_request("POST", path, {})["capacity_writes_per_second"]
    assert get_capacity() == capacity != 7
    assert cluster.run_json("volume", "list")["volumes"] == []
    assert "capacity-probe" not in cluster.run("volume", "list", "--deleted").stdout
    cluster.run_dev("kill", "pair0-b")
    assert "is not measured, because" in str(api.send_request("POST", path, {}, 409))


@pytest.mark.extended
@pytest.mark.timeout(400)
def test_volume_of_an_interrupted_measurement_is_purged(cluster):
    name = cluster.create_volume("capacity-probe-0123")
    write_keys(cluster, {"probe-volumes/pair0-a": name.encode()})
    wait_until(lambda: not read_prefix(cluster, "probe-volumes/"), "the record is deleted", 300)
    assert cluster.run_json("volume", "list")["volumes"] == []


def test_removal_of_a_dead_pair_explains_how_to_give_it_up(unstarted_cluster):
    cluster = unstarted_cluster.start("--pairs", 2, pool_size="128M")
    cluster.run_dev("kill", "pair1-a", "pair1-b")
    error = cluster.run("pair", "remove", "pair1", "--timeout", "1s", expected_status=1).stderr
    assert "lost for good" in error and "drain" not in error


def test_small_scale_run_survives_a_crash_in_every_pair(tmp_path, base_port):
    options = {"pairs": 3, "volumes": 150, "hosts": 36, "rate": 600, "seconds": 2,
               "journal-size": "16M", "directory": tmp_path, "base-port": base_port}
    command = [sys.executable, REPOSITORY_ROOT / "bench" / "scale.py"]
    command += [f"--{name}={value}" for name, value in options.items()]
    figures = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert figures["listed_volume_count"] == 150
    assert figures["fewest_volumes_per_pool"] > 0
    assert (figures["error_count"], figures["mismatch_count"]) == (0, 0)
