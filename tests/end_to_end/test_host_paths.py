"""No planned operation takes a host's last path. A manager runs in every test."""

import subprocess
import time

import pytest

from harness.cluster import COMMAND_TIMEOUT_SECONDS, CONTROLLERS
from harness.gateway import Gateway
from harness.host_paths import POOL, get_path_states, wait_for_path_states
from harness.moves import wait_for_awaited_host, wait_for_end_of_moves
from harness.nvme_initiator import SUCCESS, NvmeInitiator, get_namespace_id
from harness.waiting import wait_until

LIVE, DOWN = "live", "down"
LINUX_RECONNECT_DELAY_SECONDS = 10


def create_initiator(cluster, name):
    return NvmeInitiator(cluster, name, cluster.create_volume(name))


def get_owner(cluster):
    return cluster.get_pools("pair0-a")[0]["current_owner"]


@pytest.mark.cluster_settings({"giveback.stable_period": "1s"})
def test_automatic_giveback_waits_for_every_host(cluster, start_gateway):
    gateway_handle = start_gateway(cluster.create_volume("other")).connect("other")
    initiator = create_initiator(cluster, "db1")
    cluster.run_dev("kill", "pair0-a")
    cluster.wait_for_pools(state="online", current_owner="pair0-b")
    path = initiator.connect_path("pair0-b")
    cluster.run_dev("start", "pair0-a")
    cluster.wait_for_pools(takeover_possible=True)
    time.sleep(4)

    [pool] = cluster.get_pools("pair0-a")
    assert pool["current_owner"] == "pair0-b"
    assert "pair0-a: 'db1';" in pool["handover_veto"]
    assert (pool["host_count"], pool["hosts_without_partner_path"]) == (2, ["db1"])
    assert "'db1'" in cluster.run("status").stdout
    rows = [line.split() for line in cluster.run("host", "paths").stdout.splitlines()]
    assert ["db1", "nvme", POOL, "pair0-a", "partner", DOWN] in rows
    assert ["db1", "nvme", POOL, "pair0-b", "owner", LIVE] in rows
    assert path.write_sector(get_namespace_id(cluster, "db1"), b"a") == SUCCESS

    home_path = initiator.connect_path("pair0-a")
    cluster.wait_for_pools("pair0-a", state="online", current_owner="pair0-a")
    assert home_path.read_sector(get_namespace_id(cluster, "db1")).data == b"a" * 512
    gateway_handle.pwrite(b"b" * 512, 0)


def test_takeover_names_the_hosts_and_outlasts_their_reconnect_delay(cluster):
    initiators = [create_initiator(cluster, name) for name in ("db1", "db2", "db3")]
    paths = [initiator.connect_path("pair0-a") for initiator in initiators]
    paths.append(initiators[1].connect_path("pair0-b"))
    wait_for_path_states(cluster, db1=[LIVE, DOWN], db2=[LIVE, LIVE], db3=[LIVE, DOWN])
    refusal = cluster.run("takeover", "pair0-a", "--timeout", "5s", expected_status=1)
    assert "pair0-b: 'db1', 'db3';" in refusal.stderr

    with subprocess.Popen(cluster.make_command("takeover", "pair0-a"), text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as takeover:
        time.sleep(LINUX_RECONNECT_DELAY_SECONDS + 3)
        assert takeover.poll() is None and get_owner(cluster) == "pair0-a"
        paths[2].disconnect()
        paths.append(initiators[0].connect_path("pair0-b"))
        output = takeover.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[0]
    assert takeover.returncode == 0 and "waiting" in output and "'db1'" in output
    assert paths[-1].write_sector(get_namespace_id(cluster, "db1"), b"a") == SUCCESS
    wait_for_path_states(cluster, db1=[LIVE, LIVE], db2=[LIVE, LIVE])


def test_rolling_restart_does_not_stop_the_only_controller_of_a_host(cluster):
    initiator = create_initiator(cluster, "db1")
    path = initiator.connect_path("pair0-a")
    wait_for_path_states(cluster, db1=[LIVE, DOWN])
    refusal = cluster.run("rolling-restart", "--timeout", "3s", expected_status=1)
    assert "pair0-b: 'db1';" in refusal.stderr
    assert path.write_sector(get_namespace_id(cluster, "db1"), b"a") == SUCCESS

    # The host restores its path to pair0-a late. Until then, pair0-b must stay.
    partner_path = initiator.connect_path("pair0-b")
    with subprocess.Popen(cluster.make_command("rolling-restart")) as restart:
        wait_for_path_states(cluster, db1=[DOWN, LIVE])
        time.sleep(LINUX_RECONNECT_DELAY_SECONDS + 3)
        assert partner_path.write_sector(get_namespace_id(cluster, "db1"), b"b") == SUCCESS
        path = initiator.connect_path("pair0-a")
        wait_for_path_states(cluster, db1=[LIVE, DOWN])
        partner_path = initiator.connect_path("pair0-b")
        assert restart.wait(COMMAND_TIMEOUT_SECONDS) == 0
    assert path.read_sector(get_namespace_id(cluster, "db1")).data == b"b" * 512


def test_pool_follows_its_only_host_although_a_manager_reaches_the_owner(cluster):
    path = create_initiator(cluster, "db1").connect_path("pair0-b")
    wait_for_path_states(cluster, db1=[DOWN, LIVE])
    assert "without a direct path to the owner: 'db1'" in cluster.run("status").stdout
    cluster.wait_for_pools("pair0-a", state="online", current_owner="pair0-b")
    assert path.write_sector(get_namespace_id(cluster, "db1"), b"a") == SUCCESS


def test_volume_moves_only_after_its_host_has_disconnected_both_paths(cluster):
    initiator = create_initiator(cluster, "db1")
    paths = [initiator.connect_path(controller) for controller in CONTROLLERS]
    wait_for_path_states(cluster, db1=[LIVE, LIVE])
    paths[0].disconnect()
    wait_for_path_states(cluster, db1=[DOWN, LIVE])
    cluster.run("volume", "move", "db1", "--to", "pair0-b", "--no-wait")
    wait_for_awaited_host(cluster, "db1")
    paths[1].disconnect()
    wait_for_path_states(cluster)
    wait_for_end_of_moves(cluster, "db1", "pair0-b-pool0")


def test_host_that_has_reached_only_the_partner_blocks_a_move_until_it_disconnects(cluster):
    # This host keeps the pool from following db1.
    other_path = create_initiator(cluster, "other").connect_path("pair0-a")
    initiator = create_initiator(cluster, "db1")
    path = initiator.connect_path("pair0-b")
    wait_for_path_states(cluster, db1=[DOWN, LIVE], other=[LIVE, DOWN])
    move = ("volume", "move", "db1", "--to", "pair0-b", "--no-wait")
    cluster.run(*move)
    wait_for_awaited_host(cluster, "db1")
    cluster.run("move", "cancel", "db1")
    path.drop_connections()
    wait_for_path_states(cluster, other=[LIVE, DOWN])
    cluster.run(*move)
    wait_for_awaited_host(cluster, "db1")

    initiator.connect_path("pair0-b").disconnect()
    wait_for_end_of_moves(cluster, "db1", "pair0-b-pool0")
    assert other_path.write_sector(get_namespace_id(cluster, "other"), b"a") == SUCCESS


def test_read_only_gateway_is_a_host_before_its_first_read(cluster):
    with Gateway(cluster, [cluster.create_volume("data")], "--read-only") as gateway:
        wait_until(lambda: list(get_path_states(cluster).values()) == [[LIVE, LIVE]],
                   "the gateway has both paths")
        [name] = get_path_states(cluster)
        assert name.endswith(str(gateway.socket_path))
    wait_for_path_states(cluster)


def test_operator_overrides_only_the_veto_of_a_host(cluster):
    option = "--ignore-host-paths"
    # Each host vetoes one direction, so the pool follows neither.
    paths = [create_initiator(cluster, name).connect_path(controller)
             for name, controller in zip(("db1", "db2"), CONTROLLERS)]
    wait_for_path_states(cluster, db1=[LIVE, DOWN], db2=[DOWN, LIVE])
    cluster.run("takeover", "pair0-a", option)
    assert paths[1].write_sector(get_namespace_id(cluster, "db2"), b"a") == SUCCESS
    cluster.wait_for_pools(takeover_possible=True)
    assert "'db2'" in cluster.run("giveback", "pair0-a", "--timeout", "1s",
                                  expected_status=1).stderr
    cluster.run("giveback", "pair0-a", option)
    assert paths[0].write_sector(get_namespace_id(cluster, "db1"), b"a") == SUCCESS
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("rolling-restart", option)

    cluster.run_dev("cut-link", "pair0")
    cluster.wait_for_pools(state="online", mirror_state="stale")
    refusal = cluster.run("takeover", "pair0-a", option, "--timeout", "1s", expected_status=1)
    assert "stale" in refusal.stderr and get_owner(cluster) == "pair0-a"
