"""Damaged journal bytes are repaired from the partner or the disk log, and never read wrongly.

The pool is unencrypted, and each of the host's sectors ends with its own CRC-32C, so all have one
CRC-32C. After a shelf's restart, the log disk that is not in use holds an earlier lap of the ring.
One bit flips in each of 100 writes in the owner's journal. The partner's journal and two log disks
are intact.

Expected: the latest writes. With the bug the owner copies sectors of the earlier lap from the third
log disk, serves them and checkpoints them. --control ends the sectors with a CRC-32 instead.
"""
import collections
import mmap
import re
import struct
import zlib

from harness.attachment import Attachment
from harness.cluster import POOL, SHELF_LOG_SETTINGS
from harness.pool_disks import start_store_cluster, wait_for_next_checkpoint
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, SetupError, run_script

SECTOR_SIZE = 512
DAMAGED_COUNT = 100
CRC_TABLE = []
for value in range(256):
    for _ in range(8):
        value = (value >> 1) ^ (0x82F63B78 * (value & 1))
    CRC_TABLE.append(value)


def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc = CRC_TABLE[(crc ^ byte) & 0xFF] ^ (crc >> 8)
    return crc ^ 0xFFFFFFFF


def make_sector(sector_index, version):
    body = (b"sector %08d version %08d;" % (sector_index, version)).ljust(SECTOR_SIZE - 4, b".")
    return body + struct.pack("<I", (zlib.crc32 if IS_CONTROL else compute_crc32c)(body))


def write_one_lap(handle):
    """Each write takes 4 KiB of the 8 MiB ring."""
    for sector_index in range(2500):
        handle.pwrite(make_sector(sector_index, 1), sector_index * SECTOR_SIZE)


def has_log_records(cluster, shelf_index):
    with open(f"{cluster.directory}/pair0-shelf{shelf_index}/{POOL}-log.disk", "rb") as file:
        return make_sector(2499, 1) in file.read()


def main():
    settings = {"journal.sync": "true", "encryption.enabled": "false", "checkpoint.interval": "10s"}
    with start_store_cluster("64M", "16M", settings | SHELF_LOG_SETTINGS) as cluster:
        cluster.create_volume("volume", "8M")
        with Attachment(cluster, "volume") as handle:
            write_one_lap(handle)
            log_shelf = next(
                f"pair0-shelf{index}" for index in range(3) if has_log_records(cluster, index)
            )
            cluster.run_dev("kill", log_shelf)
            write_one_lap(handle)
            cluster.run_dev("start", log_shelf)
            wait_for_repair(cluster)
            wait_for_next_checkpoint(cluster)

            for sector_index in range(DAMAGED_COUNT):
                handle.pwrite(make_sector(sector_index, 2), sector_index * SECTOR_SIZE)
            wrong_indexes = []
            with open(f"{cluster.directory}/pair0-a/journal", "r+b") as file, mmap.mmap(
                file.fileno(), 0
            ) as journal:
                for sector_index in range(DAMAGED_COUNT):
                    expected = make_sector(sector_index, 2)
                    offset = journal.find(expected)
                    if offset < 0:
                        raise SetupError(f"the journal lacks sector {sector_index}")
                    journal[offset + 100] ^= 1
                    sector = handle.pread(SECTOR_SIZE, sector_index * SECTOR_SIZE)
                    if sector != expected:
                        wrong_indexes.append(sector_index)
                        example = f"expected {expected[:32]}, got {sector[:32]}"
            wait_for_next_checkpoint(cluster)
            stored_count = sum(
                handle.pread(SECTOR_SIZE, index * SECTOR_SIZE) != make_sector(index, 2)
                for index in range(DAMAGED_COUNT)
            )
        print(
            collections.Counter(
                re.findall(
                    r"damaged ranges near journal offset \d+ from ([^;]+)",
                    cluster.read_log("pair0-a"),
                )
            )
        )
    if not wrong_indexes and not stored_count:
        print(f"OK: {DAMAGED_COUNT} damaged sectors were read correctly")
        return 0
    print(
        f"BUG: {len(wrong_indexes)} of {DAMAGED_COUNT} reads were wrong, and {stored_count} after"
        f" the checkpoint: {example if wrong_indexes else ''}"
    )
    return 1


run_script(main)
