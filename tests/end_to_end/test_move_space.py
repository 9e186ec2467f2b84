"""Moves into a pool that has little space."""

import os

from harness.cluster import Cluster
from harness.gateway import Gateway
from harness.waiting import wait_until
from harness.writer import MEBIBYTE, VerifyingWriter


def test_concurrent_moves_reserve_their_space(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster.start(pool_size="64M")
    cluster.create_volume("db", "32M", controller="pair0-b")
    names = [cluster.create_volume(name, "24M") for name in ("first", "second")]
    with Gateway(cluster, ["db", *names]) as gateway:
        for name in ("db", *names):
            handle = gateway.connect(name)
            for offset in range(0, handle.get_size(), MEBIBYTE):
                handle.pwrite(os.urandom(MEBIBYTE), offset)
        writer = VerifyingWriter(gateway.connect("db"))
        writer.handle.pwrite(bytes(writer.expected_contents), 0)
        writer.start_load()

        cluster.run("volume", "move", "first", "--to=pair0-b", "--max-bandwidth=64K", "--no-wait")
        wait_until(lambda: cluster.run_json("move", "list")["moves"][0]["copied_bytes"])
        refusal = cluster.run("volume", "move", "second", "--to=pair0-b", expected_status=1)
        assert "the move needs" in refusal.stderr

        cluster.run("move", "cancel", "first")
        wait_until(
            lambda: not cluster.run(
                "volume", "move", "second", "--to=pair0-b", expected_status=None
            ).returncode,
            "the cancelled move has released its reservation",
        )
        writer.verify_contents()


def test_reserved_volume_moves_only_with_its_reservation(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster.start(pool_size="128M")
    for name, size, controller in (("db", "48M", "pair0-a"), ("other", "100M", "pair0-b")):
        cluster.run(
            "volume", "create", name, "--size", size, "--controller", controller, "--reserve"
        )
    refusal = cluster.run("volume", "move", "db", "--to=pair0-b", expected_status=1)
    assert "the move needs" in refusal.stderr

    cluster.run("volume", "delete", "other")
    cluster.run("volume", "move", "db", "--to=pair0-b")
    arguments = ("volume", "create", "other", "--size=100M", "--reserve", "--controller")
    cluster.run(*arguments, "pair0-b", expected_status=1)
    cluster.run(*arguments, "pair0-a")
