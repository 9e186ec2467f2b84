"""Host sectors that all have one CRC-32C, and helpers for a pair in network namespaces."""

import struct
import subprocess
import sys
import time
import uuid
import zlib

import nbd

IS_CONTROL = "--control" in sys.argv
SECTOR_SIZE = 512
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
    body = (b"sector %08d version %08d;" % (sector_index, version)).ljust(64, b".")
    checksum = (zlib.crc32 if IS_CONTROL else compute_crc32c)(body)
    return (body + struct.pack("<I", checksum)).ljust(SECTOR_SIZE, b"\0")


def renew_boot_id(pair, machine):
    """Give machine a new boot ID, as after a reboot."""
    path = pair.directory / f"{machine}.boot_id"
    is_mounted = path.exists()
    path.write_text(f"{uuid.uuid4()}\n")
    if not is_mounted:
        subprocess.run([*pair.network.machines[machine].command_prefix, "mount", "--bind", path,
                        "/proc/sys/kernel/random/boot_id"], check=True)


def attach_volume(pair, volume, machine="host"):
    handle = nbd.NBD()
    handle.connect_uri(f"nbd+unix:///{volume}?socket={pair.attach_volumes(machine, volume)}")
    return handle


def read_range(handle, length, offset, timeout):
    """Return the bytes, or None after timeout seconds."""
    buffer = nbd.Buffer(length)
    cookie = handle.aio_pread(buffer, offset)
    deadline = time.monotonic() + timeout
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return None
        handle.poll(100)
    return bytes(buffer.to_bytearray())
