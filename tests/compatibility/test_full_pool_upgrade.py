"""A pool that release 0.1.0 has filled beyond its capacity."""

import nbd
import pytest

from harness.gateway import Gateway
from harness.releases import FIRST_RELEASE
from harness.stored_clusters import load_cluster
from harness.writer import MEBIBYTE


def overfill_pool(released):
    released.start(pool_size="32M")
    volumes = [released.create_volume("db", "8M"), released.create_volume("imaging", "1G")]
    with Gateway(released, volumes) as gateway:
        gateway.connect("db").pwrite(b"a" * 8 * MEBIBYTE, 0)
        imaging = gateway.connect("imaging")
        with pytest.raises(nbd.Error, match="ENOSPC"):
            for offset in range(0, 64 * MEBIBYTE, MEBIBYTE):
                imaging.pwrite(b"i" * MEBIBYTE, offset)
    return volumes


def test_overfull_pool_accepts_overwrites_and_reservations(unstarted_cluster):
    cluster = unstarted_cluster
    volumes = load_cluster(cluster, FIRST_RELEASE, overfill_pool)
    cluster.run_dev("up")

    assert cluster.get_pools("pair0-a")[0]["used_bytes"] > 32 * MEBIBYTE
    cluster.run("volume", "reserve", "db")
    cluster.run("snapshot", "create", "first", "--volume", "db", expected_status=1)
    with Gateway(cluster, volumes) as gateway:
        for name, size in (("db", 8 * MEBIBYTE), ("imaging", 24 * MEBIBYTE)):
            handle = gateway.connect(name)
            for value in b"bcdefg":
                handle.pwrite(bytes([value]) * size, 0)
            assert handle.pread(size, 0) == b"g" * size
