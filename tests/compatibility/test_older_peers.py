"""Clusters in which the manager or some pairs still run one of the last two releases."""

import pytest

from harness.cluster import CONTROLLERS, PAIR_NODES, WATCHDOGS
from harness.journal_loss import stop_controllers
from harness.releases import BUILT_RELEASES
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("built_release", BUILT_RELEASES)

OPTION_COMMANDS = ("volume create new --size 8M --reserve", "volume reserve db",
                   "volume map db db1 --allow-duplicate-writes")


def upgrade_nodes(cluster, *nodes):
    cluster.run_dev("kill", *nodes)
    cluster.run_dev("start", *nodes)
    wait_until(lambda: not cluster.run("volume", "list", expected_status=None).returncode,
               "the manager and the pools answer")


def list_effects(cluster):
    """Return whether each of OPTION_COMMANDS has taken effect."""
    volumes = {volume["name"]: volume for volume in cluster.run_json("volume", "list")["volumes"]}
    assert "new" not in volumes or volumes["new"]["reserved"]
    assert all(host["allow_duplicate_writes"] for host in volumes["db"]["hosts"])
    return ["new" in volumes, volumes["db"]["reserved"], bool(volumes["db"]["hosts"])]


@pytest.mark.parametrize("upgraded_nodes", [["manager"], PAIR_NODES],
                         ids=["old-pair", "old-manager"])
def test_options_take_effect(unstarted_cluster, released, upgraded_nodes):
    cluster = unstarted_cluster
    released.create_volume("db", "8M")
    released.run("host", "create", "db1", "--output", cluster.directory / "db1.toml")
    upgrade_nodes(cluster, *upgraded_nodes)
    for command in OPTION_COMMANDS:
        cluster.run(*command.split())
    cluster.run("volume", "create", "plain", "--size", "8M", "--shared")
    cluster.run("volume", "limit", "plain", "--iops", "100")

    cluster.run_dev("kill", *PAIR_NODES)
    cluster.stop()
    cluster.run_dev("up")
    assert all(list_effects(cluster))


def test_volumes_change_while_one_of_three_old_pairs_is_stopped(unstarted_cluster,
                                                                unstarted_released):
    cluster = unstarted_cluster
    unstarted_released.start("--pairs", 3, pool_size="128M")
    upgrade_nodes(cluster, "manager", *PAIR_NODES)
    cluster.create_volume("db", "1M", "pair0-a")
    stop_controllers(cluster, "pair1")
    for controller in ("pair0-a", "pair2-a"):
        cluster.run("volume", "delete", cluster.create_volume("new", "1M", controller))


def test_journal_resize_restarts_no_older_shelf(unstarted_cluster, released):
    cluster = unstarted_cluster
    upgrade_nodes(cluster, *WATCHDOGS, *CONTROLLERS)
    cluster.edit_config("^journal_size = .*", 'journal_size = "48M"')
    refusal = cluster.run("pair", "resize-journal", "pair0", expected_status=1).stderr
    assert "pair0-shelf0 does not run release" in refusal and "restarting" not in refusal
