"""A read or scrub repairs a misdirected write, and never returns wrong data.

The pool has `encryption.enabled = false`, and each 4 KiB block that the host writes ends with the
CRC-32C of its other bytes. One block of one data disk is replaced with another such block, as a
misdirected or lost write does. The store's CRC-32C is the same for both, so the read returns the
other block, and a scrub rewrites the parity to match it.

--control ends each block with another checksum, CRC-32.
"""
import struct
import sys
import zlib

from harness.attachment import Attachment
from harness.cluster import POOL
from harness.pool_disks import get_disk_path, start_store_cluster, wait_for_next_checkpoint
from harness.reproducer import SetupError, run_script
from harness.waiting import wait_until

BLOCK_SIZE = 4096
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


def replace_block(cluster, block, other_block):
    for shelf_index in range(3):
        for disk_index in range(2):
            with open(get_disk_path(cluster, shelf_index, disk_index), "r+b") as disk:
                offset = disk.read().find(block)
                if offset >= 0:
                    disk.seek(offset)
                    disk.write(other_block)
                    return
    raise SetupError("no data disk has the block")


def main():
    with start_store_cluster("64M", "16M", {"encryption.enabled": "false"}) as cluster:
        cluster.create_volume("database", "1M")
        with Attachment(cluster, "database") as handle:
            handle.pwrite(b"".join(make_versioned_block(index, 1) for index in range(256)), 0)
            wait_for_next_checkpoint(cluster)
            replace_block(cluster, make_versioned_block(100, 1), make_versioned_block(7, 1))
            cluster.run("disk", "scrub", POOL)
            wait_until(lambda: cluster.get_pool()["completed_scrub_count"] > 0, "the scrub ends")
            block = handle.pread(BLOCK_SIZE, 100 * BLOCK_SIZE)
        if block == make_versioned_block(100, 1):
            print("the block was repaired")
            return 0
        print(
            f"BUG: after a scrub, block 100 reads as block {TAG.unpack_from(block, len(PREFIX))[0]}"
        )
        return 1


run_script(main)
