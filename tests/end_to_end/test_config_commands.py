"""Generating and validating the cluster file of a deployment."""

import re
import tomllib

import pytest

from harness.cluster import Cluster
from harness.ports import reserve_ports

# Documentation addresses (RFC 5737). Nothing connects to them.
PAIR = ",".join(f"192.0.2.{index}" for index in range(1, 6))
MANAGERS = [f"--manager=192.0.2.{index}" for index in range(6, 9)]


@pytest.fixture
def generated(tmp_path):
    cluster = Cluster(tmp_path / "etc")
    cluster.run("config", "generate", cluster.directory, "--pair", PAIR, *MANAGERS)
    return cluster


def test_generated_cluster_is_valid_and_has_private_credentials(generated):
    generated.run("config", "validate")
    nodes = generated.run_json("config", "nodes")["nodes"]
    assert {"machine": "192.0.2.8", "role": "etcd", "name": "etcd2",
            "unit": "pairstore-etcd@etcd2"} in nodes
    assert len(nodes) == 13
    for name in ("secret", "encryption-key", "certificates/pair0-shelf2.key"):
        assert (generated.directory / name).stat().st_mode & 0o777 == 0o600


def test_generated_cluster_survives_power_loss(generated):
    assert tomllib.loads(generated.config_path.read_text())["journal"]["sync"] is True


def test_generate_never_replaces_a_cluster_file(generated):
    result = generated.run("config", "generate", generated.directory, "--pair", PAIR, *MANAGERS,
                           expected_status=1)
    assert "exists" in result.stderr


@pytest.mark.parametrize("machines, expected_problem", [
    (PAIR.replace(".2,", ".1,"), "pair0-a and pair0-b share a machine"),
    (PAIR.replace(".5", ".4"), "pair0-shelf1 and pair0-shelf2 share a machine"),
])
def test_shared_machine_is_refused(tmp_path, machines, expected_problem):
    cluster = Cluster(tmp_path / "etc")
    command = ["config", "generate", cluster.directory, "--pair", machines, *MANAGERS]
    assert expected_problem in cluster.run(*command, expected_status=1).stderr
    assert not cluster.directory.exists()
    cluster.run(*command, "--allow-shared-machines")
    assert expected_problem in cluster.run("config", "validate", expected_status=1).stderr


def test_machine_serves_several_pairs_and_one_vote_beside_a_data_shelf(tmp_path):
    cluster = Cluster(tmp_path / "etc")
    shelves = PAIR.split(",")[2:]
    cluster.run("config", "generate", cluster.directory, "--pair", f"{PAIR},192.0.2.30", "--pair",
                ",".join(["192.0.2.31", "192.0.2.32", *shelves]), *MANAGERS)
    cluster.edit_config(f'"{shelves[0]}:(\\d+)"', '"192.0.2.30:7700"', count=1)
    cluster.edit_config(r'^(name = "pair0-shelf0"\n(?:\w.*\n)*?)metrics_address.*\n', r"\1")
    assert "pair0-shelf0 and pair0-shelf3 share" in cluster.run("config", "validate",
                                                                expected_status=1).stderr
    cluster.edit_config('^name = "pair0-shelf0"$', r"\g<0>\nhas_data_disks = false")
    cluster.run("config", "validate")


@pytest.mark.parametrize("machines, expected_status, expected_text", [
    ("192.0.2.6, 2001:db8::1,[2001:db8::2]", 0, ""),
    ("192.0.2.6:7600", 2, "without a port"),
    ("192.0.2.6,", 2, "'' is not a machine"),
    ("localhost", 1, "cannot reach manager at localhost"),
])
def test_machine_spellings(tmp_path, machines, expected_status, expected_text):
    result = Cluster(tmp_path).run("config", "generate", tmp_path, "--pair", PAIR,
                                   "--manager", machines, expected_status=expected_status)
    assert expected_text in result.stderr


def test_generated_cluster_serves_volumes(tmp_path):
    with reserve_ports() as base_port, Cluster(tmp_path / "etc") as cluster:
        cluster.run("config", "generate", cluster.directory, "--pair", ",".join(["127.0.0.1"] * 5),
                    "--manager=127.0.0.1", "--allow-shared-machines", "--data-directory=.",
                    "--base-port", base_port, "--pool-size=64M", "--journal-size=32M")
        cluster.run_dev("up")
        cluster.create_volume("records")
        assert cluster.run_json("volume", "show", "records")["pool"] == "pair0-a-pool0"


def read_nvme_hosts(cluster):
    pairs = tomllib.loads(cluster.config_path.read_text())["pairs"]
    return [controller["nvme_address"].rpartition(":")[0] for pair in pairs
            for controller in pair["controllers"] if "nvme_address" in controller]


def test_generated_cluster_has_no_unencrypted_listener_off_loopback(generated):
    assert read_nvme_hosts(generated) == []
    metrics_hosts = re.findall(r'metrics_address = "(.*):', generated.config_path.read_text())
    assert set(metrics_hosts) == {"127.0.0.1"}


def test_nvme_listens_only_on_the_named_addresses(tmp_path):
    cluster = Cluster(tmp_path / "etc")
    command = ["config", "generate", cluster.directory, "--pair", PAIR, *MANAGERS,
               "--nvme", "198.51.100.1,198.51.100.2"]
    result = cluster.run(*command, "--nvme", "198.51.100.3,198.51.100.4", expected_status=1)
    assert "once for each pair" in result.stderr
    cluster.run(*command)
    assert read_nvme_hosts(cluster) == ["198.51.100.1", "198.51.100.2"]
