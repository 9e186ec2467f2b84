"""An acknowledged write-zeroes is applied.

Two gateways of one machine serve a volume. The first is cut off from the pool while it holds a
write-zeroes request. The second trims another range, whose offset and length have the same CRC-32C.
The first gateway takes that for a retry, and acknowledges its request without applying it.
--control trims a range that is one sector longer.
"""

import struct
import time

import nbd

from harness.client_processes import connect_nbd, start_gateway
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE
from harness.waiting import wait_until

GROUP_ID = 4001
MARK_RULE = f"meta skgid {GROUP_ID} ct mark set 1"
SECTOR_SIZE = 512
ZEROED_RANGE = (0, BLOCK_SIZE)
TRIMMED_RANGE = (12360679424, 48640)


def compute_range_crc(offset, length):
    crc = 0xFFFFFFFF
    for byte in struct.pack("<QQ", offset, length):
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def run_case(stack, directory):
    assert compute_range_crc(*ZEROED_RANGE) == compute_range_crc(*TRIMMED_RANGE)
    cluster = enter_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "16G", "--shared")
    set_packet_filter(MARK_RULE)
    start_gateway(stack, cluster.with_prefix(make_group_prefix(GROUP_ID)), "records",
                  directory / "first.sock", "--allow-duplicate-writes")
    start_gateway(stack, cluster, "records", directory / "second.sock", "--allow-duplicate-writes")
    first, second = (connect_nbd(directory / f"{name}.sock", "records")
                     for name in ("first", "second"))
    second.pwrite(b"S" * BLOCK_SIZE, BLOCK_SIZE)
    first.pwrite(b"D" * BLOCK_SIZE, 0)

    set_packet_filter(MARK_RULE, "ct mark 1 drop")
    cookie = first.aio_zero(ZEROED_RANGE[1], ZEROED_RANGE[0])
    time.sleep(1)  # Exceeds the gateway's minimum retry delay.
    second.trim(TRIMMED_RANGE[1] + (SECTOR_SIZE if IS_CONTROL else 0), TRIMMED_RANGE[0])
    set_packet_filter()

    def is_completed():
        first.poll(100)
        return first.aio_command_completed(cookie)

    try:
        wait_until(is_completed, "the write-zeroes request completes", 60)
    except nbd.Error as error:
        return True, f"the write-zeroes request failed: {error}"
    value = bytes(first.pread(BLOCK_SIZE, 0)[:1])
    return value != b"\0", f"the write-zeroes request succeeded, and the block holds {value}"


run_scenario(run_case)
