"""Damages rows of a pool's data disks beyond parity, and restores them."""

import random
import struct
from pathlib import Path
from typing import Callable

import nbd

from harness.cluster import SHELVES, Cluster, JsonObject
from harness.waiting import wait_until

MIB = 1024 * 1024
BLOCK_SIZE = 4096
SECTOR_SIZE = 512
DATA_KIND = 1
VOLUME = "records"
CONTENTS = random.Random(1).randbytes(16 * MIB)
LOST_OFFSET = 5 * BLOCK_SIZE
# Without caches, every read reaches the disks.
SETTINGS = {
    "store.read_cache_size": "0", "store.map_cache_size": "1", "checkpoint.interval": "200ms"
}


class DamagedPool:
    """The pool of pair0-a, with contents in one volume, whose rows can be damaged and restored."""

    def __init__(self, cluster: Cluster, handle: nbd.NBD, contents: bytes = CONTENTS,
                 is_written: bool = False) -> None:
        self.cluster = cluster
        self.name = self.get_status()["name"]
        self.handle = handle
        self.expected = bytearray(contents)
        self.saved_cells: dict[tuple[Path, int], tuple[bytes, bytes]] = {}
        self.paths = [
            cluster.directory / shelf / f"{self.name}-data{slot}.disk"
            for shelf in SHELVES
            for slot in range(2)
        ]
        if not is_written:
            for offset in range(0, len(contents), MIB):
                self.write(offset, bytes(memoryview(contents)[offset:][:MIB]))
            self.wait_for_checkpoint()

    def get_status(self) -> JsonObject:
        return self.cluster.get_pools("pair0-a")[0]

    def write(self, offset: int, data: bytes) -> None:
        self.handle.pwrite(data, offset)
        end = offset + len(data)
        self.expected[offset:end] = data

    def wait_for_checkpoint(self) -> None:
        wait_until(lambda: int(self.get_status()["journal_used_bytes"]) < SECTOR_SIZE,
                   "a checkpoint")

    def is_readable(self, offset: int, length: int) -> bool:
        try:
            actual = self.handle.pread(length, offset)
        except nbd.Error as error:
            assert error.errno == "EIO"
            return False
        is_equal = actual == memoryview(self.expected)[offset:][:length]
        assert is_equal
        return True

    def list_unreadable_blocks(self) -> list[int]:
        return [
            offset
            for start in range(0, len(self.expected), MIB)
            if not self.is_readable(start, MIB)
            for offset in range(start, start + MIB, BLOCK_SIZE)
            if not self.is_readable(offset, BLOCK_SIZE)
        ]

    def list_losses(self, volume: str = VOLUME) -> list[tuple[int, int]]:
        losses = self.cluster.run_json("loss", "list")["losses"]
        return [(loss["offset"], loss["length"]) for loss in losses if loss["volume"] == volume]

    def list_reported_blocks(self) -> list[int]:
        return [
            offset
            for start, length in self.list_losses()
            for offset in range(start - start % BLOCK_SIZE, start + length, BLOCK_SIZE)
        ]

    def find_rows(self, kind: int, is_selected: Callable[[tuple[int, ...]], bool]) -> set[int]:
        """Return the disk offsets of the blocks whose stripe header entries are selected."""
        offsets = set()
        column_count = 4 if kind == DATA_KIND else 3
        for path in self.paths:
            with path.open("rb") as file:
                image = file.read(64 * MIB)
            for start in range(0, len(image), BLOCK_SIZE):
                if not image.startswith(b"STRP", start + 4):
                    continue
                for index in range(struct.unpack_from("<I", image, start + 28)[0]):
                    tag = struct.unpack_from("<4I", image, start + 36 + 20 * index)
                    if tag[0] == kind and is_selected(tag):
                        offsets.add(start + (index + 1) // column_count * BLOCK_SIZE)
        assert offsets
        return offsets

    def damage_rows(self, offsets: set[int]) -> None:
        for path in self.paths:
            with path.open("r+b") as file:
                for offset in offsets:
                    file.seek(offset)
                    garbage = random.Random(f"{path}{offset}").randbytes(BLOCK_SIZE)
                    self.saved_cells[path, offset] = (file.read(BLOCK_SIZE), garbage)
                    file.seek(offset)
                    file.write(garbage)

    def damage_lost_block(self) -> None:
        self.damage_rows(
            self.find_rows(DATA_KIND, lambda tag: tag[2:] == (0, LOST_OFFSET // BLOCK_SIZE)))

    def restore_rows(self) -> None:
        for (path, offset), (original, garbage) in self.saved_cells.items():
            with path.open("r+b") as file:
                file.seek(offset)
                if file.read(BLOCK_SIZE) == garbage:
                    file.seek(offset)
                    file.write(original)

    def take_over(self) -> None:
        self.cluster.wait_for_pools(mirror_state="in_sync")
        self.cluster.run_dev("kill", "pair0-a")
        self.cluster.wait_for_pools(state="online", current_owner="pair0-b")

    def expect_no_loss(self) -> None:
        assert self.list_unreadable_blocks() == []
        wait_until(lambda: not self.list_losses(), "the list of losses is empty")
        assert self.get_status()["lost_bytes"] == 0
