"""Moves under Linux's own NVMe/TCP and iSCSI initiators, with `pairstore connect`."""

import pytest

from databases.guest_postgres import GuestPostgres
from databases.moving_hosts import (HOST_NAMES, start_moving_host, start_reachable_cluster,
                                    wait_for_path_count)
from databases.pair_replacement import replace_pair_under_load
from harness.guest_kernel import LINUX_6_1, LINUX_6_12
from harness.moves import list_moves, wait_for_awaited_host
from harness.stock_host import GUEST_TIMEOUT_SECONDS
from harness.waiting import wait_until

pytestmark = [pytest.mark.extended, pytest.mark.timeout(1800)]
# An emulated guest commits about ten times a second.
COMMITS_PER_PHASE = 100


@pytest.mark.parametrize("kernel_package", [LINUX_6_1, LINUX_6_12])
@pytest.mark.parametrize("protocol", ["iscsi", "nvme"])
def test_pgbench_through_moves(unstarted_cluster, tmp_path, protocol, kernel_package):
    with (start_reachable_cluster(unstarted_cluster, pair_count=2) as cluster,
          start_moving_host(cluster, tmp_path, protocol, kernel_package) as host):
        cluster.run("volume", "map", cluster.create_volume("data", "256M"), HOST_NAMES[protocol])
        host.run_connect("--once")
        device = host.wait_for_device("data")
        database = GuestPostgres(host.guest, device)
        database.start_pgbench()

        def start_move(destination):
            cluster.run("volume", "move", "data", "--to", destination, "--no-wait")

        def finish_move(expected_pool):
            wait_until(lambda: not list_moves(cluster), "the move ends", GUEST_TIMEOUT_SECONDS)
            assert cluster.run_json("volume", "show", "data")["pool"] == expected_pool
            database.wait_for_commits(COMMITS_PER_PHASE)
            wait_for_path_count(host, 2)
            assert host.wait_for_device("data") == device

        # Within the pair. It waits until the host runs the service.
        start_move("pair0-b")
        wait_for_awaited_host(cluster, HOST_NAMES[protocol])
        database.wait_for_commits(COMMITS_PER_PHASE)
        host.start_connect_service()
        finish_move("pair0-b-pool0")

        # To a pair that the host file lacks, and cancelled once the host has a path there.
        start_move("pair1-a")
        wait_until(lambda: "the path to pair1-a is available" in host.read_connect_log(),
                   "the host reaches the destination", GUEST_TIMEOUT_SECONDS)
        is_cancelled = cluster.run("move", "cancel", "data", expected_status=None).returncode == 0
        finish_move("pair0-b-pool0" if is_cancelled else "pair1-a-pool0")

        # With a takeover on each side while the move waits for the host.
        source = "pair0-b" if is_cancelled else "pair1-a"
        host.stop_connect_service()
        start_move("pair1-b" if is_cancelled else "pair0-b")
        for controller in (source, "pair1-b" if is_cancelled else "pair0-b"):
            wait_for_awaited_host(cluster, HOST_NAMES[protocol])
            cluster.run_dev("kill", controller)
            database.wait_for_commits(COMMITS_PER_PHASE)
            cluster.run_dev("start", controller)
            cluster.wait_for_pools(takeover_possible=True)
        host.start_connect_service()
        finish_move("pair1-b-pool0" if is_cancelled else "pair0-b-pool0")

        # Back into the pool that has created the volume, and through a takeover there.
        start_move("pair0-a")
        finish_move("pair0-a-pool0")
        cluster.run_dev("kill", cluster.get_pool()["current_owner"])
        database.wait_for_commits(COMMITS_PER_PHASE)

        acknowledged_count = database.stop_pgbench()
        assert database.crash_and_verify() == acknowledged_count
        assert cluster.run_json("volume", "show", "data")["fences"] == []


def test_pair_is_replaced_under_three_protocols(unstarted_cluster, tmp_path):
    print("the longest pauses in seconds:", replace_pair_under_load(unstarted_cluster, tmp_path))


@pytest.mark.parametrize("protocol", ["iscsi", "nvme"])
def test_host_continues_through_a_resize_of_the_journal(unstarted_cluster, tmp_path, protocol):
    with (start_reachable_cluster(unstarted_cluster, pair_count=1) as cluster,
          start_moving_host(cluster, tmp_path, protocol, LINUX_6_1) as host):
        cluster.run("volume", "map", cluster.create_volume("data"), HOST_NAMES[protocol])
        host.start_connect_service()
        host.start_load(host.wait_for_device("data"), writer_count=1)
        cluster.edit_config("^journal_size = .*", 'journal_size = "64M"')
        cluster.run("pair", "resize-journal", "pair0")
        print("the longest pause in seconds:", host.verify_load())
        assert cluster.get_pool()["journal_size_bytes"] == (32 << 20) - 4096
