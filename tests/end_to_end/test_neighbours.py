"""A volume that waits for its limit or for its client must not delay other volumes."""

import os
import select
import struct
import time

import nbd
import pytest

from harness.gateway import Gateway
from harness.hosts import register_host
from harness.nvme_initiator import READ, SUCCESS, NvmeInitiator, get_namespace_id
from harness.threads import freeze_process
from harness.waiting import wait_until
from harness.writer import MEBIBYTE

NBD_REQUEST_MAGIC = 0x25609513
REQUEST_SIZE = MEBIBYTE // 4


def start_write(handle, size, offset=0):
    return handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"x" * size)), offset)


def wait_for_reply(handle, cookie):
    def has_reply():
        handle.poll(10)
        return handle.aio_command_completed(cookie)

    wait_until(has_reply, "the request is answered")


def send_raw_reads(handle, count, size):
    """Send reads whose replies libnbd will not receive."""
    requests = (
        struct.pack(">IHHQQI", NBD_REQUEST_MAGIC, 0, 0, index, 0, size)
        for index in range(count)
    )
    os.write(handle.aio_get_fd(), b"".join(requests))


def test_removed_limit_releases_waiting_and_new_requests(cluster, start_gateway):
    handle = start_gateway(cluster.create_volume("db")).connect("db")
    cluster.run("volume", "limit", "db", "--bandwidth", 100)
    handle.pwrite(b"x" * REQUEST_SIZE, 0)
    waiting_cookie = start_write(handle, 4096)
    handle.poll(200)
    assert not handle.aio_command_completed(waiting_cookie)
    cluster.run("volume", "limit", "db", "--bandwidth", 0)
    wait_for_reply(handle, waiting_cookie)
    wait_for_reply(handle, start_write(handle, 4096))


def test_requests_of_a_closed_nbd_connection_are_not_charged(cluster, start_gateway):
    gateway = start_gateway(cluster.create_volume("db"))
    cluster.run("volume", "limit", "db", "--iops", 1)
    abandoned = gateway.connect("db")
    send_raw_reads(abandoned, 1000, 512)
    descriptor = abandoned.aio_get_fd()
    wait_until(lambda: select.select([descriptor], [], [], 0)[0], "a reply arrives")
    del abandoned
    handle = gateway.connect("db")
    wait_for_reply(handle, start_write(handle, 4096))


def test_stopped_reader_and_limited_volume_do_not_stall_their_gateway(cluster, start_gateway):
    # A gateway has at most 8 threads, so every thread has a stalled volume and an idle one.
    stalled = [cluster.create_volume(f"stalled{index}") for index in range(8)]
    idle = [cluster.create_volume(f"idle{index}") for index in range(8)]
    for name in stalled[::2]:
        cluster.run("volume", "limit", name, "--bandwidth", 100)
    gateway = start_gateway(*stalled, *idle)
    handles = [gateway.connect(name) for name in stalled for _ in range(4)]
    for handle in handles:
        send_raw_reads(handle, 64, REQUEST_SIZE)
    for name in idle:
        handle = gateway.connect(name)
        for _ in range(4):
            wait_for_reply(handle, start_write(handle, MEBIBYTE))


def test_limit_yields_to_an_nvme_host_and_is_reported(cluster):
    volumes = [cluster.create_volume(name) for name in ("limited", "other")]
    cluster.run("volume", "limit", "limited", "--bandwidth", 10)
    path = NvmeInitiator(cluster, "db1", *volumes).connect_path("pair0-a")
    limited_id, other_id = (get_namespace_id(cluster, name) for name in volumes)
    start_time = time.monotonic()
    # At the limit, each of these reads takes 51 s.
    command_ids = [path.submit_block_command(READ, limited_id) for _ in range(100)]
    assert path.write_sector(other_id, b"a") == SUCCESS
    assert {path.wait_for_response(command_id).status for command_id in command_ids} == {SUCCESS}
    assert time.monotonic() - start_time > 8
    assert cluster.get_pools("pair0-a")[0]["yielding_volumes"] == ["limited"]
    assert "The limit of limited yields" in cluster.run("status").stdout


@pytest.mark.cluster_settings({"connections.max_count": 16, "connections.max_count_per_host": 16})
def test_revoked_host_does_not_keep_others_from_connecting(cluster):
    # A gateway has one connection for each volume, so the two hosts together exceed the limit.
    old_volumes, new_volumes = (
        [cluster.create_volume(f"{prefix}{index}", "1M") for index in range(10)]
        for prefix in ("old", "new")
    )
    revoked = register_host(cluster, "revoked", *old_volumes)
    successor = register_host(cluster, "successor", *new_volumes)
    with Gateway(revoked, old_volumes) as old_gateway:
        for name in old_volumes:
            old_gateway.connect(name).pwrite(b"x" * 512, 0)
        freeze_process(old_gateway.process)  # Its connections stay open.
        cluster.run("host", "delete", "revoked")
        with Gateway(successor, new_volumes) as new_gateway:
            for name in new_volumes:
                handle = new_gateway.connect(name)
                wait_for_reply(handle, start_write(handle, 4096))
