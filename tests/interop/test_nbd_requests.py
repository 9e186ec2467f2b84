"""Request sizes, invalid requests and concurrency, through libnbd."""

import random
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable

import nbd
import pytest

from harness.cluster import Cluster
from harness.gateway import Gateway
from harness.writer import MEBIBYTE, SECTOR_SIZE
from interop.tools import VOLUME, VOLUME_SIZE

MAX_PAYLOAD_SIZE = 32 * MEBIBYTE
# Block, direct send, small request, native transfer, request window, connection memory, payload.
BUFFER_LIMITS = [size << 10 for size in (4, 32, 64, 256, 4096, 16384, 32768)]


def get_error_name(method: Callable[..., Any], *arguments: object) -> str:
    with pytest.raises(nbd.Error) as failure:
        method(*arguments)
    return str(failure.value.errno)


def test_requests_around_each_buffer_limit(gateway: Gateway) -> None:
    handle = gateway.connect(VOLUME)
    expected = bytearray(MAX_PAYLOAD_SIZE + MEBIBYTE)
    lengths = [limit + delta for limit in BUFFER_LIMITS for delta in (-SECTOR_SIZE, 0, SECTOR_SIZE)]
    for length in filter(lambda length: length <= MAX_PAYLOAD_SIZE, lengths):
        for offset in (8192, 8192 - SECTOR_SIZE):
            data = random.randbytes(length)
            handle.pwrite(data, offset)
            expected[offset:offset + length] = data
            for start, size in ((0, offset), (offset, length), (offset + length, 8192)):
                is_equal = handle.pread(size, start) == expected[start:start + size]
                assert is_equal, f"read at {start} after a write of {length} bytes at {offset}"


def test_zeroing_around_the_native_limit_spares_adjacent_sectors(
    cluster: Cluster, start_gateway: Callable[..., Gateway]
) -> None:
    handle = start_gateway(cluster.create_volume(VOLUME, "8T")).connect(VOLUME)
    offset = (5 << 40) + SECTOR_SIZE
    sector, zeros = b"x" * SECTOR_SIZE, bytes(SECTOR_SIZE)
    for length in ((1 << 30) - 512, 1 << 30, (1 << 30) + 512, (1 << 32) - 512):
        edges = (offset - SECTOR_SIZE, offset + length - SECTOR_SIZE)
        for edge in edges:
            handle.pwrite(2 * sector, edge)
        handle.zero(length, offset)
        assert [handle.pread(1024, edge) for edge in edges] == [sector + zeros, zeros + sector]


@pytest.mark.parametrize("is_fixed_newstyle", [True, False])
def test_invalid_requests_fail_and_change_nothing(
    gateway: Gateway, is_fixed_newstyle: bool
) -> None:
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    if not is_fixed_newstyle:  # Selects NBD_OPT_EXPORT_NAME and simple replies.
        handle.set_handshake_flags(0)
    handle.connect_uri(gateway.get_uri(VOLUME))
    sector = b"x" * SECTOR_SIZE
    cases = [
        ("EINVAL", handle.pread, 512, 1),
        ("EINVAL", handle.pread, 0, 0),
        ("EINVAL", handle.pread, 512, VOLUME_SIZE),
        ("EINVAL", handle.pread, 1024, (1 << 64) - 512),
        ("EINVAL", handle.pread, MAX_PAYLOAD_SIZE + 512, 0),
        ("EINVAL", handle.pwrite, b"x" * 513, 0),
        ("EINVAL", handle.pwrite, b"x" * (MAX_PAYLOAD_SIZE + 512), 0),
        ("EINVAL", handle.pwrite, sector, 0, nbd.CMD_FLAG_NO_HOLE),
        ("EINVAL", handle.trim, 1024, VOLUME_SIZE - 512),
        ("EINVAL", handle.cache, 512, 0),
        ("ENOSPC", handle.pwrite, b"x" * MEBIBYTE + sector, VOLUME_SIZE - MEBIBYTE),
        ("ENOSPC", handle.zero, 512, VOLUME_SIZE),
    ]
    assert [get_error_name(*case[1:]) for case in cases] == [case[0] for case in cases]
    assert not any(handle.pread(MEBIBYTE, 0) + handle.pread(MEBIBYTE, VOLUME_SIZE - MEBIBYTE))


def test_full_pool_gives_enospc_until_a_trim(
    unstarted_cluster: Cluster, start_gateway: Callable[..., Gateway]
) -> None:
    cluster = unstarted_cluster.start(pool_size="64M")
    handle = start_gateway(cluster.create_volume(VOLUME, "1G")).connect(VOLUME)
    data = random.randbytes(MEBIBYTE)

    def fill_volume() -> None:
        for index in range(128):
            handle.pwrite(data, index * MEBIBYTE)

    assert get_error_name(fill_volume) == "ENOSPC"
    assert handle.pread(MEBIBYTE, 0) == data
    handle.trim(128 * MEBIBYTE, 0)
    handle.pwrite(data, 512 * MEBIBYTE)
    assert handle.pread(MEBIBYTE, 512 * MEBIBYTE) == data


def test_hundreds_of_connections_see_each_others_writes(gateway: Gateway) -> None:
    handles = [gateway.connect(VOLUME) for _ in range(500)]
    size = 128 << 10
    blocks = [random.randbytes(size) for _ in handles]
    with ThreadPoolExecutor(max_workers=64) as executor:
        indexes = range(len(handles))
        writes = [executor.submit(handles[i].pwrite, blocks[i], i * size) for i in indexes]
    assert not any(write.exception() for write in writes)
    assert all(handles[index - 1].pread(size, index * size) == blocks[index] for index in indexes)
