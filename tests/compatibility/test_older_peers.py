"""An option takes effect or fails, whichever release the manager, the pair and the shelves run."""

import nbd
import pytest

from harness.cluster import CONTROLLERS, PAIR_NODES, WATCHDOGS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.journal_loss import stop_controllers
from harness.redundancy import wait_for_redundancy
from harness.releases import (BELOW_THIRD_RELEASE, FIRST_RELEASE, ONLY_FIRST_RELEASE,
                              ONLY_PREVIOUS_RELEASE)
from harness.waiting import wait_until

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


@BELOW_THIRD_RELEASE
@pytest.mark.parametrize("upgraded_nodes", [["manager"], PAIR_NODES],
                         ids=["old-pair", "old-manager"])
def test_overlap_of_credentials_is_refused(unstarted_cluster, released, upgraded_nodes):
    cluster = unstarted_cluster
    arguments = ("db1", "--output", cluster.directory / "db1.toml")
    released.run("host", "create", *arguments)
    upgrade_nodes(cluster, *upgraded_nodes)
    hosts = cluster.run_json("host", "list")
    cluster.run("host", "rotate", *arguments, "--overlap", "1h", expected_status=1)
    assert cluster.run_json("host", "list") == hosts
    cluster.run("host", "rotate", *arguments)


@ONLY_PREVIOUS_RELEASE
def test_old_pair_that_refuses_an_overlap_gets_other_revocations(unstarted_cluster,
                                                                 unstarted_released):
    cluster = unstarted_cluster
    unstarted_released.start("--pairs", 2, pool_size="128M")
    upgrade_nodes(cluster, "manager", *PAIR_NODES)
    rotated_host, revoked_host = (register_host(cluster, name) for name in ("db1", "db2"))
    cluster.run("pair", "drain", "pair1")
    cluster.run("pair", "remove", "pair1")
    wait_for_redundancy(cluster)
    cluster.run("host", "rotate", "db1", "--overlap", "1h", "--output", rotated_host.host_file)
    cluster.run("pair", "add", "pair1")
    cluster.run("volume", "map", cluster.create_volume("db", "1M", "pair1-a"), "db2")
    with Gateway(revoked_host, ["db"]) as gateway:
        handle = gateway.connect("db")
        handle.pread(4096, 0)
        cluster.run("host", "delete", "db2", expected_status=1)
        with pytest.raises(nbd.Error):
            handle.pread(4096, 0)


@pytest.mark.parametrize("upgraded_nodes", [["manager"], PAIR_NODES],
                         ids=["old-pair", "old-manager"])
def test_option_takes_effect_or_fails(unstarted_cluster, released, release, upgraded_nodes):
    cluster = unstarted_cluster
    released.create_volume("db", "8M")
    released.run("host", "create", "db1", "--output", cluster.directory / "db1.toml")
    upgrade_nodes(cluster, *upgraded_nodes)
    is_supported = release != FIRST_RELEASE
    for command in OPTION_COMMANDS:
        result = cluster.run(*command.split(), expected_status=0 if is_supported else 1)
        if not is_supported and "manager" in upgraded_nodes:
            assert "runs release 0.1.0" in result.stderr
    cluster.run("volume", "create", "plain", "--size", "8M", "--shared")
    cluster.run("volume", "limit", "plain", "--iops", "100")

    # A journal of 0.1.0 would keep the fields that it ignores, and the replay would apply them.
    cluster.run_dev("kill", *PAIR_NODES)
    cluster.stop()
    cluster.run_dev("up")
    assert list_effects(cluster) == [is_supported] * len(OPTION_COMMANDS)


@ONLY_FIRST_RELEASE
def test_commands_that_an_old_pair_lacks_fail(unstarted_cluster, released):
    cluster = unstarted_cluster
    released.create_volume("db")
    upgrade_nodes(cluster, "manager")
    for command in ("volume unfence db db1", "loss list", "loss discard pair0-a-pool0 --yes",
                    "disk grow"):
        cluster.run(*command.split(), expected_status=1)
    upgrade_nodes(cluster, *WATCHDOGS, *CONTROLLERS)
    cluster.run("disk", "grow", expected_status=1)


@ONLY_FIRST_RELEASE
@pytest.mark.parametrize("is_shared", [False, True], ids=["exclusive", "shared"])
def test_old_pair_restores_no_volume_under_an_unfenced_writer(unstarted_cluster, released,
                                                              is_shared):
    cluster = unstarted_cluster
    released.create_volume("db")
    if is_shared:
        released.run("volume", "share", "db")
    released.run("snapshot", "create", "db@empty")
    upgrade_nodes(cluster, "manager")
    restore_command = ("snapshot", "restore", "db@empty", "--yes")
    with Gateway(cluster, ["db"]) as gateway:
        handle = gateway.connect("db")
        handle.pwrite(b"a" * 512, 0)
        for options in ([], ["--force"]):
            refusal = cluster.run(*restore_command, *options, expected_status=1)
            assert "runs release 0.1.0" in refusal.stderr
        assert handle.pread(512, 0) == b"a" * 512
        handle.shutdown()
    cluster.run("volume", "unshare" if is_shared else "release", "db")
    cluster.run(*restore_command)
    with Gateway(cluster, ["db"]) as gateway:
        assert gateway.connect("db").pread(512, 0) == bytes(512)


@ONLY_FIRST_RELEASE
def test_reserved_volume_is_placed_on_an_upgraded_pair(unstarted_cluster, unstarted_released):
    cluster = unstarted_cluster
    unstarted_released.start("--pairs", 2)
    upgrade_nodes(cluster, "manager", *PAIR_NODES)
    for index in range(4):
        volume = cluster.run_json("volume", "create", f"db{index}", "--size", "8M", "--reserve")
        assert volume["reserved"] and volume["pool"].startswith("pair0-")


@ONLY_FIRST_RELEASE
def test_old_manager_is_not_asked_to_accept_data_loss(unstarted_cluster, unstarted_released,
                                                      start_writer):
    released = unstarted_released.start("--pairs", 2)
    start_writer(released, released.create_volume("db")).wait_for_progress(1000)
    released.run("volume", "move", "db", "--to=pair1-a", "--max-bandwidth=1M", "--no-wait")
    refusal = unstarted_cluster.run("move", "cancel", "db", "--accept-data-loss", expected_status=1)
    assert "upgrade the managers" in refusal.stderr


@BELOW_THIRD_RELEASE
def test_nvme_list_does_not_deny_the_target_of_an_old_controller(unstarted_cluster, released):
    lines = released.config_path.read_text().splitlines(keepends=True)
    released.config_path.write_text("".join(line for line in lines if "nvme_address" not in line))
    refusal = unstarted_cluster.run("nvme", "list", expected_status=1)
    assert "listens there until it is restarted" in refusal.stderr


def test_volumes_change_while_one_of_three_old_pairs_is_stopped(unstarted_cluster,
                                                                unstarted_released):
    cluster = unstarted_cluster
    unstarted_released.start("--pairs", 3, pool_size="128M")
    upgrade_nodes(cluster, "manager", *PAIR_NODES)
    cluster.create_volume("db", "1M", "pair0-a")
    stop_controllers(cluster, "pair1")
    for controller in ("pair0-a", "pair2-a"):
        cluster.run("volume", "delete", cluster.create_volume("new", "1M", controller))
