"""Reads and changes a controller's journal file, as described in docs/formats/journal.md."""

import dataclasses
import os
import struct
from pathlib import Path

HEADER_FORMAT = struct.Struct("<IIQQQQQIIIHBB")
VOLUME_OFFSET_FIELD_OFFSET = 40
LENGTH_FIELD_OFFSET = 48
TYPES_WITH_PAYLOAD = (1, 3, 5)  # Padding, write and command.
CRC32C_POLYNOMIAL = 0x82F63B78


def compute_crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for value in data:
        crc ^= value
        for _ in range(8):
            crc = (crc >> 1) ^ (CRC32C_POLYNOMIAL * (crc & 1))
    return crc ^ 0xFFFFFFFF


@dataclasses.dataclass
class JournalFile:
    """Offsets are those of the file."""

    path: Path

    def find_last_write(self, volume_offset: int, length: int) -> int:
        """Return the offset of the write's payload. The ring must not have wrapped."""
        fields_offset = self.path.read_bytes().rindex(struct.pack("<QI", volume_offset, length))
        return fields_offset - VOLUME_OFFSET_FIELD_OFFSET + HEADER_FORMAT.size

    def read_bytes(self, offset: int, size: int) -> bytes:
        with self.path.open("rb") as file:
            return os.pread(file.fileno(), size, offset)

    def write_bytes(self, offset: int, data: bytes) -> None:
        with self.path.open("r+b") as file:
            os.pwrite(file.fileno(), data, offset)

    def flip_bit(self, offset: int) -> None:
        self.write_bytes(offset, bytes([self.read_bytes(offset, 1)[0] ^ 1]))

    def append_record(self, payload_offset: int, record_type: int, payload: bytes) -> None:
        """Link a valid record to the end of the chain that has the record with payload_offset."""
        offset = payload_offset - HEADER_FORMAT.size
        fields = HEADER_FORMAT.unpack(self.read_bytes(offset, HEADER_FORMAT.size))
        while True:
            crc, _, lsn, epoch, _, _, _, length, _, _, _, last_type, _ = fields
            payload_size = length if last_type in TYPES_WITH_PAYLOAD else 0
            offset += HEADER_FORMAT.size + payload_size + -payload_size % HEADER_FORMAT.size
            fields = HEADER_FORMAT.unpack(self.read_bytes(offset, HEADER_FORMAT.size))
            if fields[1:3] != (crc, lsn + 1):
                break
        header = HEADER_FORMAT.pack(
            0, crc, lsn + 1, epoch, 0, 0, 0, len(payload), 0, 0, 0, record_type, 0)
        covered = header[4:] + payload
        self.write_bytes(offset, struct.pack("<I", compute_crc32c(covered)) + covered)
