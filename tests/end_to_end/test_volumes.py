import errno
import random

import nbd
import pytest

from harness.waiting import wait_until
from harness.writer import MEBIBYTE, VerifyingWriter


def test_create_show_resize_list_delete(cluster):
    created = cluster.run_json("volume", "create", "db", "--size", "1T", "--controller", "pair0-b")
    assert (created["size_bytes"], created["used_bytes"]) == (1 << 40, 0)
    assert created["home_owner"] == "pair0-b"
    assert cluster.run_json("volume", "show", "db") == created
    assert cluster.run_json("volume", "create", "log", "--size", "8m")["home_owner"] == "pair0-a"

    cluster.run("volume", "resize", "log", "--size", "1.5G")
    cluster.run("volume", "delete", "db")
    cluster.run_dev("kill", "pair0-a")
    [volume] = cluster.run_json("volume", "list")["volumes"]
    assert (volume["name"], volume["size_bytes"]) == ("log", 1536 * MEBIBYTE)
    assert cluster.run("volume", "list").stdout.splitlines()[1].split()[:2] == ["log", "1.5G"]


def test_refused_operations_name_the_value_and_change_nothing(cluster):
    cluster.create_volume("db")
    listing = cluster.run_json("volume", "list")
    for arguments, expected_text in [
        ("create db --size 1M --controller pair0-b", "db"),
        ("create a/b --size 1M", "a/b"),
        ("create odd --size 1000", "1000"),
        ("create new --size 1M --controller pair9-a", "pair9-a"),
        ("resize db --size 1M", "db"),
        ("resize missing --size 1G", "missing"),
        ("show missing", "missing"),
        ("delete missing", "missing"),
    ]:
        assert expected_text in cluster.run("volume", *arguments.split(), expected_status=1).stderr
    cluster.run("volume", "delete", "", expected_status=1)
    assert cluster.run_json("volume", "list") == listing


def test_recreated_volume_reads_as_zeros(cluster, start_gateway):
    for _ in range(2):
        with start_gateway(cluster.create_volume("db")) as gateway:
            writer = VerifyingWriter(gateway.connect("db"))
            writer.verify_contents()
            writer.write_batch()
        cluster.run("volume", "delete", "db")


def test_full_pool_refuses_writes_and_recovers_after_a_delete(unstarted_cluster, start_gateway):
    capacity_mebibytes = 32
    cluster = unstarted_cluster.start(pool_size=f"{capacity_mebibytes}M")
    gateway = start_gateway(cluster.create_volume("large", "1G"), cluster.create_volume("small"))
    handle = gateway.connect("large")
    chunks = []
    with pytest.raises(nbd.Error) as error:
        for index in range(2 * capacity_mebibytes):
            chunk = random.Random(index).randbytes(MEBIBYTE)
            handle.pwrite(chunk, index * MEBIBYTE)
            chunks.append(chunk)
    assert error.value.errnum == errno.ENOSPC
    assert len(chunks) >= capacity_mebibytes

    cluster.run_dev("kill", "pair0-a")
    for index, chunk in enumerate(chunks):
        assert handle.pread(MEBIBYTE, index * MEBIBYTE) == chunk

    cluster.run("volume", "delete", "large", "--force", "--purge")
    wait_until(lambda: cluster.get_pools("pair0-a")[0]["used_bytes"] < MEBIBYTE)
    writer = VerifyingWriter(gateway.connect("small"))
    writer.write_batch()
    writer.verify_contents()
