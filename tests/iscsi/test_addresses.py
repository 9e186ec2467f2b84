"""Which clusters listen for iSCSI."""

import tomllib

import pytest

from harness.releases import SECOND_RELEASE
from harness.stored_clusters import load_cluster


PAIR = "192.0.2.1,192.0.2.2,192.0.2.3,192.0.2.4,192.0.2.5"


@pytest.mark.parametrize("options, expected_hosts", [
    ([], []), (["--iscsi", "198.51.100.1,198.51.100.2"], ["198.51.100.1", "198.51.100.2"])])
def test_generated_cluster_listens_only_on_named_addresses(unstarted_cluster, options,
                                                           expected_hosts):
    cluster = unstarted_cluster
    cluster.run("config", "generate", cluster.directory, "--pair", PAIR, "--manager", "192.0.2.6",
                *options)
    text = cluster.config_path.read_text()
    assert text.count("iscsi_address") == len(expected_hosts)
    assert [controller["iscsi_address"].split(":")[0]
            for controller in tomllib.loads(text)["pairs"][0]["controllers"]
            if "iscsi_address" in controller] == expected_hosts


def create_empty_pair(released):
    released.start()


def test_cluster_from_before_the_target_has_none(unstarted_cluster):
    cluster = unstarted_cluster
    load_cluster(cluster, SECOND_RELEASE, create_empty_pair)
    cluster.start()
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("host", "create", "db1", "--iqn", "iqn.2027-01.test:db1",
                "--output", cluster.directory / "db1.toml")
    refusal = cluster.run("iscsi", "list", "--host", "db1", expected_status=1)
    assert "no controller is an iSCSI target" in refusal.stderr
