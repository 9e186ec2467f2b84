"""Journals in which release 0.1.0 has done what the writer rules of this release refuse."""

import pytest

from compatibility.test_upgrade import PAIR_NODES, release_directory, released
from harness.gateway import Gateway
from harness.hosts import register_host

__all__ = ["release_directory", "released"]

SECTOR_SIZE = 512


def write_sector(handle, character):
    handle.pwrite(character.encode() * SECTOR_SIZE, 0)


@pytest.mark.parametrize("is_crash", [False, True], ids=["clean-stop", "dirty-journals"])
def test_replay_keeps_the_released_results(unstarted_cluster, released, is_crash):
    volumes = [released.create_volume(name) for name in ("restored", "deleted")]
    released.create_volume("taken")
    first, second = (register_host(released, name, "taken") for name in ("db1", "db2"))
    with Gateway(first, ["taken"]):
        Gateway(second, ["taken"], "--force").stop()
    Gateway(first, ["taken"]).stop()

    with Gateway(released, volumes) as gateway:
        handle = gateway.connect("restored")
        write_sector(handle, "a")
        released.run("snapshot", "create", "restored@first")
        write_sector(handle, "b")
        released.run("snapshot", "restore", "restored@first", "--yes")
        released.run("volume", "delete", "deleted")
        if is_crash:
            released.run_dev("kill", *PAIR_NODES)
        released.stop()
        cluster = unstarted_cluster
        cluster.run_dev("up")

        assert handle.pread(SECTOR_SIZE, 0) == b"a" * SECTOR_SIZE
        write_sector(handle, "c")
        listing = cluster.run_json("volume", "list")["volumes"]
        assert {volume["name"]: volume["fences"] for volume in listing} == {
            "restored": [], "taken": []}
        refusal = cluster.run("volume", "delete", "restored", expected_status=1).stderr
        assert str(gateway.socket_path) in refusal

        gateway.process.kill()
        gateway.process.wait()
        with Gateway(cluster, ["restored"], socket_path=gateway.socket_path) as upgraded:
            write_sector(upgraded.connect("restored"), "d")
    cluster.run("volume", "delete", "restored")
