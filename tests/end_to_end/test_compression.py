"""Compression, through the command line and real processes."""

import errno
import random

import nbd
import pytest

from harness.waiting import wait_until
from harness.writer import MEBIBYTE

CAPACITY = 32 * MEBIBYTE
WRITE_SIZE = MEBIBYTE // 4  # One request of the gateway, so a refused write changes nothing.


def make_data(index):
    """Return the data of a write, which compresses about 3 times."""
    generator = random.Random(index)
    return b"".join(generator.randbytes(160) + b"." * 352 for _ in range(WRITE_SIZE // 512))


def get_pool(cluster):
    return cluster.get_pools("pair0-a")[0]


def write_until_refused(handle, make_write_data):
    """Return the number of writes that fit."""
    count = 0
    with pytest.raises(nbd.Error) as error:
        while True:
            handle.pwrite(make_write_data(count), count * WRITE_SIZE)
            count += 1
    assert error.value.errnum == errno.ENOSPC
    return count


@pytest.fixture
def default_cluster(unstarted_cluster):
    unstarted_cluster.compression = None
    return unstarted_cluster.start(pool_size=str(CAPACITY), settings={"threads.mode": "always"})


def test_thin_volumes_and_their_clones_are_compressed_by_default(default_cluster):
    cluster = default_cluster
    cluster.create_volume("thin", "1M")
    cluster.create_volume("plain", "1M", options=["--compression", "off"])
    cluster.create_volume("reserved", "1M", options=["--reserve"])
    cluster.create_volume("both", "1M", options=["--reserve", "--compression", "auto"])
    cluster.run("volume", "clone", "thin-clone", "--from", "thin")
    cluster.run("volume", "clone", "plain-clone", "--from", "plain")
    volumes = cluster.run_json("volume", "list")["volumes"]
    assert {volume["name"] for volume in volumes if volume["compression"] == "auto"} == {
        "thin", "both", "thin-clone"}
    result = cluster.run("volume", "create", "other", "--size", "1M", "--compression", "zstd",
                         expected_status=None)
    assert result.returncode != 0 and "zstd" in result.stderr


def test_full_pool_is_reported_and_read_after_key_rotation_restart_and_check(
        default_cluster, start_gateway):
    cluster = default_cluster
    handle = start_gateway(cluster.create_volume("data", "1G")).connect("data")
    count = write_until_refused(handle, make_data)
    assert count * WRITE_SIZE > 2 * CAPACITY
    wait_until(lambda: get_pool(cluster)["logical_bytes"] == count * WRITE_SIZE)
    pool, volume = get_pool(cluster), cluster.run_json("volume", "show", "data")
    assert volume["logical_bytes"] == count * WRITE_SIZE
    assert volume["used_bytes"] == pool["used_bytes"]
    assert pool["reserved_bytes"] == pool["headroom_bytes"] == CAPACITY // 10
    assert not pool["headroom_low"]
    assert "COMPRESSION" in cluster.run("volume", "show", "data").stdout

    def make_random_data(index):
        return random.Random(index).randbytes(WRITE_SIZE)

    expanded_count = write_until_refused(handle, make_random_data)
    assert expanded_count * WRITE_SIZE >= CAPACITY // 10
    wait_until(lambda: get_pool(cluster)["headroom_low"])
    wait_until(lambda: "of headroom left" in cluster.run("status").stdout)

    key_path = cluster.directory / "encryption-key"
    new_key_path = key_path.with_suffix(".new")
    new_key_path.touch(mode=0o600)
    new_key_path.write_text(random.randbytes(32).hex())
    cluster.run("key", "rotate")
    new_key_path.replace(key_path)
    cluster.stop()
    cluster.run("check")
    cluster.run_dev("up")
    for index in range(count):
        expected = make_random_data(index) if index < expanded_count else make_data(index)
        assert handle.pread(WRITE_SIZE, index * WRITE_SIZE) == expected, f"write {index}"
