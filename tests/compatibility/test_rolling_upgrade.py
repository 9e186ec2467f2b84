"""A pair upgrades from each of the last two releases under verified load, one node at a time."""

import dataclasses
import os
import shutil

import pytest

from compatibility.test_upgrade import fail_over_and_verify
from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS
from harness.gateway import Gateway
from harness.hosts import register_host
from harness.redundancy import wait_for_redundancy
from harness.releases import BUILT_RELEASES
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("built_release", BUILT_RELEASES)

# The harness turns journal.sync off, but a deployed cluster has it.
DEPLOYED_SETTINGS = {"journal.sync": True, "giveback.automatic": False}
TLS_SETTINGS = DEPLOYED_SETTINGS | {"tls.mode": "always"}


def install_program(source, path):
    path.parent.mkdir(exist_ok=True)
    path.unlink(missing_ok=True)
    shutil.copy(source, path)


def start_writers(start_writer, view):
    """Write one volume of each pool, with the cluster file and with a host file."""
    volumes = [view.create_volume(f"{name}-data", controller=name) for name in CONTROLLERS]
    return [start_writer(view, volumes[0]),
            start_writer(register_host(view, "db1", volumes[1]), volumes[1])]


def wait_for_progress(cluster, writers):
    wait_for_redundancy(cluster)
    for writer in writers:
        writer.wait_for_progress()


def restart_nodes(cluster, nodes, writers):
    for node in nodes:
        cluster.run_dev("kill", node)
        cluster.run_dev("start", node)
        wait_for_progress(cluster, writers)


@pytest.mark.parametrize("are_controllers_first", [True, False],
                         ids=["controllers-first", "controllers-last"])
def test_rolling_restart_upgrades_a_loaded_pair(unstarted_cluster, unstarted_released, start_writer,
                                                are_controllers_first):
    cluster = dataclasses.replace(unstarted_cluster,
                                  binary=unstarted_cluster.directory / "bin" / "pairstore")
    install_program(unstarted_released.binary, cluster.binary)
    cluster.start(settings=TLS_SETTINGS)
    writers = start_writers(start_writer, unstarted_released)
    other_nodes = ["manager", *WATCHDOGS, *SHELVES]

    install_program(unstarted_cluster.binary, cluster.binary)
    if not are_controllers_first:
        restart_nodes(cluster, other_nodes, writers)
    cluster.run("rolling-restart")
    wait_for_progress(cluster, writers)
    if are_controllers_first:
        restart_nodes(cluster, other_nodes, writers)

    for node in (*CONTROLLERS, *other_nodes):
        assert os.path.samefile(f"/proc/{cluster.get_process_id(node)}/exe", cluster.binary), node
    assert all(pool["current_owner"] == pool["home_owner"] for pool in cluster.get_pools())
    writers.append(start_writer(cluster, cluster.create_volume("new")))
    fail_over_and_verify(cluster, writers)


def test_rolling_restart_reports_controllers_that_keep_the_old_program(unstarted_cluster,
                                                                       unstarted_released):
    cluster = unstarted_cluster
    unstarted_released.start(settings=DEPLOYED_SETTINGS)
    assert "still runs on pair0-a, pair0-b" in cluster.run("rolling-restart",
                                                           expected_status=1).stderr

    for controller in CONTROLLERS:
        cluster.run("takeover", controller)
        cluster.run_dev("kill", controller)
        cluster.run_dev("start", controller)
        wait_for_redundancy(cluster)
        cluster.run("giveback", controller)
    wait_for_redundancy(cluster)
    cluster.run("rolling-restart")


def test_half_upgraded_pair_survives_the_crash_of_either_controller(
        unstarted_cluster, unstarted_released, start_writer):
    cluster, released = unstarted_cluster, unstarted_released.start(settings=TLS_SETTINGS)
    writers = start_writers(start_writer, released)
    views = {"pair0-a": cluster, "pair0-b": released}
    cluster.run_dev("kill", "pair0-a-watchdog", "pair0-a", "manager")
    cluster.run_dev("start", "pair0-a", "pair0-a-watchdog", "manager")
    wait_for_progress(cluster, writers)

    for index, (crashed, survivor) in enumerate([CONTROLLERS[::-1], CONTROLLERS]):
        # The survivor mirrors, and then replays, commands that the other release has journaled.
        cluster.run("takeover", survivor)
        volume = cluster.create_volume(f"mixed{index}")
        host = register_host(cluster, f"host{index}", volume)
        with Gateway(host, [volume]) as gateway:
            gateway.connect(volume).pwrite(b"a" * 4096, 0)
        cluster.run("snapshot", "create", f"{volume}@s")
        cluster.run("volume", "reserve", volume)
        writers.append(start_writer(cluster, cluster.create_volume(f"loaded{index}")))
        wait_for_progress(cluster, writers)

        cluster.run_dev("kill", crashed)
        cluster.wait_for_pools(state="online", current_owner=survivor)
        with Gateway(cluster, [f"{volume}@s"]) as gateway:
            assert gateway.connect(f"{volume}@s").pread(4096, 0) == b"a" * 4096
        assert cluster.run_json("volume", "show", volume)["reserved"]
        views[crashed].run_dev("start", crashed)
        wait_for_progress(cluster, writers)
    for writer in writers:
        writer.verify_contents()


def test_old_controller_loads_a_checkpoint_with_a_new_managers_move(
        unstarted_cluster, unstarted_released):
    cluster, released = unstarted_cluster, unstarted_released.start(settings=TLS_SETTINGS)
    contents = b"a" * (1 << 20)
    with Gateway(released, [released.create_volume("data")]) as gateway:
        gateway.connect("data").pwrite(contents, 0)
    cluster.run_dev("kill", "pair0-a", "manager")
    cluster.run_dev("start", "pair0-a", "manager")
    wait_for_redundancy(cluster)
    cluster.run("takeover", "pair0-b")
    cluster.run("volume", "move", "data", "--to=pair0-b", "--max-bandwidth=16K", "--no-wait")
    wait_until(lambda: cluster.run_json("move", "list")["moves"][0]["total_bytes"])

    cluster.run_dev("kill", "pair0-b")
    released.run_dev("start", "pair0-b")
    wait_for_redundancy(cluster)
    cluster.run_dev("kill", "pair0-a")
    cluster.wait_for_pools(state="online", current_owner="pair0-b")
    with Gateway(cluster, ["data"]) as gateway:
        assert gateway.connect("data").pread(len(contents), 0) == contents


def test_old_controller_loads_a_checkpoint_after_a_gateways_session_has_expired(
        unstarted_cluster, unstarted_released):
    cluster = unstarted_cluster
    released = unstarted_released.start(settings={**DEPLOYED_SETTINGS, "session.expiry": "2s"})
    released.create_volume("data")
    cluster.run_dev("kill", "pair0-a", "manager")
    cluster.run_dev("start", "pair0-a")
    wait_for_redundancy(cluster)
    cluster.run("takeover", "pair0-b")
    with Gateway(cluster, ["data"]) as gateway:
        gateway.connect("data").pwrite(b"a" * 4096, 0)
    cluster.wait_for_pools("pair0-a", session_count=0, journal_used_bytes=0)

    cluster.run_dev("kill", "pair0-b")
    released.run_dev("start", "pair0-b")
    wait_for_redundancy(cluster)
    cluster.run_dev("kill", "pair0-a")
    cluster.wait_for_pools(state="online", current_owner="pair0-b")
    with Gateway(cluster, ["data"]) as gateway:
        assert gateway.connect("data").pread(4096, 0) == b"a" * 4096
