"""A command for the whole cluster, with a cluster file that lacks a pair."""

import dataclasses
import os

import pytest

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.tokens import create_operator
from harness.waiting import wait_until

pytestmark = pytest.mark.cluster_settings({"journal.sync": "true", **STALL_TOLERANT_SETTINGS})


def test_commands_name_the_missing_pair(cluster):
    path = cluster.directory / "cluster-of-pair0.toml"
    path.write_text(cluster.config_path.read_text())
    node = dataclasses.replace(cluster, host_file=path)
    workstation = create_operator(cluster, "administrator")
    cluster.run_dev("add-pair")
    cluster.wait_for_pools(takeover_possible=True)
    new_key_path = cluster.directory / "encryption-key.new"
    new_key_path.touch(0o600)
    new_key_path.write_text(os.urandom(32).hex())

    def is_refused(view, line):
        result = view.run(*line.split(), expected_status=None)
        return result.returncode == 1 and "pair1 belongs to the cluster" in result.stderr

    wait_until(lambda: is_refused(node, "audit list"))
    for view in (node, workstation):
        assert is_refused(view, "key rotate")
        assert is_refused(view, "rolling-restart --all")
    assert "pair1-a-pool0 needs only" in cluster.run("key", "rotate").stderr


def test_listings_of_a_manager_name_the_missing_pair(cluster):
    old_text = cluster.config_path.read_text()
    cluster.run_dev("add-pair")
    new_text = cluster.config_path.read_text()
    path = cluster.config_path.with_suffix(".new")
    path.write_text(old_text)
    path.replace(cluster.config_path)
    try:
        wait_until(lambda: cluster.run("volume", "list", expected_status=None).returncode == 1)
        for kind in ("volume", "snapshot", "group", "schedule", "move", "replication"):
            assert "pair1 is missing" in cluster.run(kind, "list", expected_status=1).stderr
    finally:
        cluster.config_path.write_text(new_text)
