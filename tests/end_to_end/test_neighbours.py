"""A volume that waits for its limit or for its client must not delay other volumes."""

import os
import select
import struct

import nbd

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
