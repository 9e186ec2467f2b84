"""`host rotate --overlap` replaces a credential without an error for running hosts."""

import dataclasses
import shutil

import nbd
import pytest

from harness.gateway import Gateway
from harness.hosts import register_host
from harness.redundancy import wait_for_redundancy
from harness.waiting import wait_until
from harness.writer import VerifyingWriter


def copy_host_file(host, name):
    return dataclasses.replace(
        host, host_file=shutil.copy(host.host_file, host.host_file.with_name(name)))


def can_read(host):
    result = host.run("bench", "db", "--duration", "100ms", "--read-fraction", "1", "--keep-data",
                      expected_status=None)
    return result.returncode == 0


def get_overlap(cluster):
    return cluster.run_json("host", "list")["hosts"][0].get("overlap")


def test_gateway_passes_through_rotations_a_takeover_and_a_move(cluster):
    cluster.create_volume("db")
    host = register_host(cluster, "db1", "db")
    with Gateway(host, ["db"]) as gateway:
        writer = VerifyingWriter(gateway.connect("db"))
        writer.start_load()

        cluster.run("host", "rotate", "db1", "--overlap", "manual", "--output", host.host_file)
        writer.wait_for_progress()
        cluster.run_dev("kill", "pair0-a")
        writer.wait_for_progress()
        cluster.run("host", "finish-rotation", "db1")
        writer.wait_for_progress(1000)
        cluster.run_dev("start", "pair0-a")
        wait_for_redundancy(cluster)
        cluster.run("giveback", "pair0-a")

        cluster.run("host", "rotate", "db1", "--overlap", "1s", "--output", host.host_file)
        wait_until(lambda: get_overlap(cluster) is None, "the overlap expires")
        cluster.run("volume", "move", "db", "--to", "pair0-b")
        writer.wait_for_progress()
        writer.stop_load()
        writer.verify_contents()


@pytest.mark.parametrize("last_step", ["finish-rotation", "rotate"])
def test_old_credential_ends_with_the_overlap(cluster, last_step):
    cluster.create_volume("db")
    host = register_host(cluster, "db1", "db")
    old_host = copy_host_file(host, "old.toml")
    rotation = ("host", "rotate", "db1", "--output", host.host_file)
    cluster.run(*rotation, "--overlap", "1h")
    assert "end_time" in get_overlap(cluster)
    assert "finish-rotation" in cluster.run(*rotation, "--overlap", "1h", expected_status=1).stderr
    assert can_read(host)
    with Gateway(old_host, ["db"]) as gateway:
        handle = gateway.connect("db")
        handle.pwrite(bytes(4096), 0)
        cluster.run(*(rotation if last_step == "rotate" else ("host", last_step, "db1")))
        with pytest.raises(nbd.Error):
            handle.pwrite(bytes(4096), 0)
    assert get_overlap(cluster) is None
    assert can_read(host) and not can_read(old_host)
    old_host.run("volume", "list", expected_status=1)
    host.run("volume", "list")


@pytest.mark.parametrize("killed_nodes", [["manager"], ["manager", "pair0-a"]])
def test_timed_overlap_ends_without_a_manager(cluster, killed_nodes):
    cluster.create_volume("db")
    host = register_host(cluster, "db1", "db")
    old_host = copy_host_file(host, "old.toml")
    cluster.run("host", "rotate", "db1", "--output", host.host_file, "--overlap", "5s")
    cluster.run_dev("kill", *killed_nodes)
    wait_until(lambda: can_read(host), "the pool is online")
    wait_until(lambda: not can_read(old_host), "the old credential is refused")
    assert can_read(host)
    cluster.run_dev("start", "manager")
    assert get_overlap(cluster) is None
