"""Host sectors that all have one CRC-32C."""

import struct
import zlib

from harness.journal_file import compute_crc32c
from harness.reproducer import IS_CONTROL
from harness.units import SECTOR_SIZE


def make_sector(sector_index: int, version: int) -> bytes:
    body = (b"sector %08d version %08d;" % (sector_index, version)).ljust(64, b".")
    checksum = zlib.crc32(body) if IS_CONTROL else compute_crc32c(body)
    return (body + struct.pack("<I", checksum)).ljust(SECTOR_SIZE, b"\0")
