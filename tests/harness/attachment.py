"""A gateway with one NBD connection, and pipelined requests on such a connection."""

import contextlib
import hashlib
import subprocess
import time
from typing import Any, Callable, Iterable, Optional

import nbd

from harness.cluster import Cluster
from harness.gateway import Gateway
from harness.units import BLOCK_SIZE, MIB


class Attachment:
    """As a context manager, it yields the libnbd handle. It ends with cluster at the latest."""

    def __init__(self, cluster: Cluster, volume: str, *arguments: object) -> None:
        self._gateway = Gateway(cluster, [volume], *arguments)
        self.process = self._gateway.process
        self.socket_path = self._gateway.socket_path
        self.uri = self._gateway.get_uri(volume)
        cluster.resources.callback(self._gateway.stop)
        cluster.resources.callback(self.process.kill)
        self.handle = self.connect()

    def __enter__(self) -> Any:
        return self.handle

    def __exit__(self, *exception_info: object) -> None:
        with contextlib.suppress(nbd.Error):
            if self.handle.aio_in_flight() == 0:
                self.handle.shutdown()
        self.close()

    def connect(self) -> Any:
        return connect_uri(self.uri)

    def close(self) -> None:
        """Stop the gateway. It is killed if a request still blocks its exit after 10 s."""
        self.process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(10)
        self.process.kill()
        self.process.wait()


def connect_uri(uri: str) -> Any:
    handle = nbd.NBD()
    handle.add_meta_context("base:allocation")
    handle.connect_uri(uri)
    return handle


def write_bytes(handle: Any, contents: bytes, offset: int = 0) -> None:
    for start in range(0, len(contents), MIB):
        handle.pwrite(bytes(contents[start:start + MIB]), offset + start)


def read_bytes(handle: Any, length: int, offset: int = 0) -> bytes:
    return b"".join(
        handle.pread(min(MIB, length - start), offset + start) for start in range(0, length, MIB))


def read_range(handle: Any, length: int, offset: int, timeout: float) -> Optional[bytes]:
    """Return the bytes, or None after timeout seconds."""
    buffer = nbd.Buffer(length)
    cookie = handle.aio_pread(buffer, offset)
    deadline = time.monotonic() + timeout
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return None
        handle.poll(100)
    return bytes(buffer.to_bytearray())


def write_ranges(handle: Any, ranges: Iterable[tuple[int, bytes]], timeout: float,
                 queue_depth: int = 32) -> tuple[int, bool]:
    """Write (offset, data) pairs. Return their count, and False after a stall of timeout s."""
    cookies: list[int] = []
    completed_count, entries = 0, iter(ranges)
    deadline = time.monotonic() + timeout
    while True:
        while len(cookies) < queue_depth and (entry := next(entries, None)):
            cookies.append(handle.aio_pwrite(entry[1], entry[0]))
        if not cookies:
            return completed_count, True
        handle.poll(200)
        while cookies and handle.aio_command_completed(cookies[0]):
            cookies.pop(0)
            completed_count += 1
            deadline = time.monotonic() + timeout
        if time.monotonic() > deadline:
            return completed_count, False


def make_versioned_block(block_index: int, version: int = 0) -> bytes:
    return hashlib.sha256(b"%d/%d" % (block_index, version)).digest() * (BLOCK_SIZE // 32)


def write_blocks(handle: Any, block_indexes: Iterable[int], version: int = 0) -> None:
    ranges = ((index * BLOCK_SIZE, make_versioned_block(index, version)) for index in block_indexes)
    assert write_ranges(handle, ranges, timeout=60)[1], "no write completed for 60 s"


def fill_blocks(handle: Any, block_count: int, version: int = 0) -> None:
    ranges = ((first * BLOCK_SIZE,
               b"".join(make_versioned_block(index, version) for index in range(first, first + 64)))
              for first in range(0, block_count, 64))
    assert write_ranges(handle, ranges, timeout=60, queue_depth=8)[1], "no write completed for 60 s"


def verify_blocks(handle: Any, block_count: int, get_version: Callable[[int], int] = lambda _: 0
                  ) -> tuple[list[int], list[int]]:
    """Return the indexes of the blocks that give an error, and of those with wrong contents."""
    unreadable_indexes: list[int] = []
    wrong_indexes: list[int] = []

    def verify_range(first: int, count: int) -> None:
        try:
            data = handle.pread(count * BLOCK_SIZE, first * BLOCK_SIZE)
        except nbd.Error:
            if count == 1:
                unreadable_indexes.append(first)
            for index in range(first, first + count) if count > 1 else ():
                verify_range(index, 1)
            return
        wrong_indexes.extend(
            first + index for index in range(count)
            if data[index * BLOCK_SIZE:(index + 1) * BLOCK_SIZE]
            != make_versioned_block(first + index, get_version(first + index)))

    for first in range(0, block_count, 64):
        verify_range(first, min(64, block_count - first))
    return unreadable_indexes, wrong_indexes
