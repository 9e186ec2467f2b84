"""A read returns the latest acknowledged write, also after a shelf was down.

The pool has `encryption.enabled = false`. Each 4 KiB block that the host writes ends with the
CRC-32C of its other bytes, as in ext4's extent tree. All such blocks have the same CRC-32C, which
is the store's only test of a block. One shelf is stopped, the volume is overwritten, and the shelf
is started again. The rebuild finds old blocks in the columns that the shelf has missed, accepts
them because their checksums match, and recomputes the parity from them. Reads then return other
blocks' old contents without an error, and `check` finds no defect.

--control ends each block with another checksum, CRC-32.
"""
import struct
import sys
import time
import zlib

from harness.attachment import Attachment, write_ranges
from harness.cluster import POOL
from harness.pool_disks import start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import SetupError, run_script
from harness.units import MIB

BLOCK_SIZE = 4096
VOLUME_SIZE = 56 * MIB
BLOCKS_PER_WRITE = 64
TAG = struct.Struct("<QQ")  # The block's index and version.
PREFIX = (b"patient record " * 300)[: BLOCK_SIZE - TAG.size - 4]


def make_table_entry(value):
    for _ in range(8):
        value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
    return value


CRC32C_TABLE = [make_table_entry(index) for index in range(256)]


def update_crc32c(state, data):
    for byte in data:
        state = CRC32C_TABLE[(state ^ byte) & 0xFF] ^ state >> 8
    return state


PREFIX_STATE = update_crc32c(0xFFFFFFFF, PREFIX)


def make_versioned_block(index, version):
    tag = TAG.pack(index, version)
    if "--control" in sys.argv:
        checksum = zlib.crc32(PREFIX + tag)
    else:
        checksum = update_crc32c(PREFIX_STATE, tag) ^ 0xFFFFFFFF
    return PREFIX + tag + struct.pack("<I", checksum)


def write_volume(handle, version):
    ranges = (
        (
            first * BLOCK_SIZE,
            b"".join(make_versioned_block(first + index,
                                          version) for index in range(BLOCKS_PER_WRITE)),
        )
        for first in range(0, VOLUME_SIZE // BLOCK_SIZE, BLOCKS_PER_WRITE)
    )
    if not write_ranges(handle, ranges, 30)[1]:
        raise SetupError(f"the writes of version {version} did not complete")


def find_wrong_blocks(handle, version):
    """Return (index, block) for each block that differs from its latest write."""
    contents = b"".join(handle.pread(MIB, offset) for offset in range(0, VOLUME_SIZE, MIB))
    blocks = (
        contents[offset:offset + BLOCK_SIZE] for offset in range(0, VOLUME_SIZE, BLOCK_SIZE)
    )
    return [
        (index, block) for index,
        block in enumerate(blocks) if block != make_versioned_block(index, version)
    ]


def main():
    with start_store_cluster("64M", "16M",
                             {"encryption.enabled": "false", "journal.sync": "true"}) as cluster:
        cluster.create_volume("database", VOLUME_SIZE)
        with Attachment(cluster, "database") as handle:
            for version in (1, 2, 3):
                write_volume(handle, version)
            wait_for_next_checkpoint(cluster)
            cluster.run_dev("kill", "pair0-shelf0")
            write_volume(handle, 4)
            wait_for_next_checkpoint(cluster)
            if find_wrong_blocks(handle, 4):
                print("BUG: wrong blocks while the shelf is down")
                return 1
            cluster.run_dev("start", "pair0-shelf0")
            time.sleep(2)
            cluster.wait_for_pool(degraded_bytes=0, failed_disk_count=0)
            wait_for_next_checkpoint(cluster)
            wrong_blocks = find_wrong_blocks(handle, 4)
        if not wrong_blocks:
            print("every block has its latest write")
            return 0
        cluster.run_dev("down")
        print(f"check: {cluster.run('check', POOL, expected_status=None).stdout.strip()[:200]}")
        index, block = wrong_blocks[0]
        found_index, found_version = TAG.unpack_from(block, len(PREFIX))
        print(
            f"BUG: {len(wrong_blocks)} of {VOLUME_SIZE // BLOCK_SIZE} blocks are wrong; block"
            f" {index} has version {found_version} of block {found_index}, expected version 4"
        )
        return 1


run_script(main)
