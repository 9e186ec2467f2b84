"""Damage beyond parity: what stays readable, what is listed, and what returns with the disks."""

import random
import struct

import nbd
import pytest

from harness.cluster import SHELVES
from harness.waiting import wait_until

MIB = 1024 * 1024
BLOCK_SIZE = 4096
SECTOR_SIZE = 512
VOLUME = "records"
CONTENTS = random.Random(1).randbytes(16 * MIB)
LOST_OFFSET = 5 * BLOCK_SIZE
MAP_PAGE_KINDS = {"location": 3, "ownership": 4}

pytestmark = pytest.mark.cluster_settings(
    {"store.read_cache_size": "0", "store.map_cache_size": "1", "checkpoint.interval": "200ms"}
)


class DamagedPool:
    """The pool of pair0-a, with CONTENTS in one volume, whose rows can be damaged and restored."""

    def __init__(self, cluster, start_gateway):
        self.cluster = cluster
        self.name = self.get_status()["name"]
        self.handle = start_gateway(cluster.create_volume(VOLUME)).connect(VOLUME)
        self.expected = bytearray(len(CONTENTS))
        self.saved_cells = {}
        self.paths = [
            cluster.directory / shelf / f"{self.name}-data{slot}.disk"
            for shelf in SHELVES
            for slot in range(2)
        ]
        for offset in range(0, len(CONTENTS), MIB):
            self.write(offset, bytes(memoryview(CONTENTS)[offset:][:MIB]))
        self.wait_for_checkpoint()

    def get_status(self):
        return self.cluster.get_pools("pair0-a")[0]

    def write(self, offset, data):
        self.handle.pwrite(data, offset)
        end = offset + len(data)
        self.expected[offset:end] = data

    def wait_for_checkpoint(self):
        wait_until(lambda: self.get_status()["journal_used_bytes"] < SECTOR_SIZE, "a checkpoint")

    def is_readable(self, offset, length):
        try:
            actual = self.handle.pread(length, offset)
        except nbd.Error as error:
            assert error.errno == "EIO"
            return False
        is_equal = actual == memoryview(self.expected)[offset:][:length]
        assert is_equal
        return True

    def list_unreadable_blocks(self):
        return [
            offset
            for start in range(0, len(CONTENTS), MIB)
            if not self.is_readable(start, MIB)
            for offset in range(start, start + MIB, BLOCK_SIZE)
            if not self.is_readable(offset, BLOCK_SIZE)
        ]

    def list_losses(self, volume=VOLUME):
        losses = self.cluster.run_json("loss", "list")["losses"]
        return [(loss["offset"], loss["length"]) for loss in losses if loss["volume"] == volume]

    def list_reported_blocks(self):
        return [
            offset
            for start, length in self.list_losses()
            for offset in range(start - start % BLOCK_SIZE, start + length, BLOCK_SIZE)
        ]

    def find_rows(self, kind, is_selected):
        """Return the disk offsets of the blocks whose stripe header entries are selected."""
        offsets = set()
        for path in self.paths:
            with path.open("rb") as file:
                image = file.read(64 * MIB)
            for start in range(0, len(image), BLOCK_SIZE):
                if not image.startswith(b"STRP", start + 4):
                    continue
                for index in range(struct.unpack_from("<I", image, start + 28)[0]):
                    tag = struct.unpack_from("<4I", image, start + 36 + 20 * index)
                    if tag[0] == kind and is_selected(tag):
                        offsets.add(start + (index + 1) // 4 * BLOCK_SIZE)
        assert offsets
        return offsets

    def damage_rows(self, offsets):
        for path in self.paths:
            with path.open("r+b") as file:
                for offset in offsets:
                    file.seek(offset)
                    garbage = random.Random(f"{path}{offset}").randbytes(BLOCK_SIZE)
                    self.saved_cells[path, offset] = (file.read(BLOCK_SIZE), garbage)
                    file.seek(offset)
                    file.write(garbage)

    def damage_lost_block(self):
        self.damage_rows(self.find_rows(1, lambda tag: tag[2:] == (0, LOST_OFFSET // BLOCK_SIZE)))

    def restore_rows(self):
        for (path, offset), (original, garbage) in self.saved_cells.items():
            with path.open("r+b") as file:
                file.seek(offset)
                if file.read(BLOCK_SIZE) == garbage:
                    file.seek(offset)
                    file.write(original)

    def take_over(self):
        self.cluster.wait_for_pools(mirror_state="in_sync")
        self.cluster.run_dev("kill", "pair0-a")
        self.cluster.wait_for_pools(state="online", current_owner="pair0-b")

    def expect_no_loss(self):
        assert self.list_unreadable_blocks() == []
        wait_until(lambda: not self.list_losses(), "the list of losses is empty")
        assert self.get_status()["lost_bytes"] == 0


@pytest.fixture
def pool(cluster, start_gateway):
    return DamagedPool(cluster, start_gateway)


def test_sector_written_into_an_unreadable_block_survives_with_the_others(cluster, pool):
    pool.damage_lost_block()
    pool.write(LOST_OFFSET + SECTOR_SIZE, b"s" * SECTOR_SIZE)
    pool.wait_for_checkpoint()
    cluster.run("snapshot", "create", f"{VOLUME}@during")
    generator = random.Random(2)
    for _ in range(200):
        pool.write(generator.randrange(1, 15) * MIB, generator.randbytes(MIB))
    pool.take_over()

    assert pool.is_readable(LOST_OFFSET + SECTOR_SIZE, SECTOR_SIZE)
    assert not pool.is_readable(LOST_OFFSET, BLOCK_SIZE)
    lost_ranges = {(LOST_OFFSET, SECTOR_SIZE), (LOST_OFFSET + 2 * SECTOR_SIZE, 6 * SECTOR_SIZE)}
    for volume in (VOLUME, f"{VOLUME}@during"):
        wait_until(lambda: lost_ranges <= set(pool.list_losses(volume)), f"{volume} is listed")
    assert "pairstore loss list" in cluster.run("status", expected_status=None).stdout
    assert "unreadable_data" in cluster.run("loss", "list", pool.name).stdout
    assert "ranges are unreadable" in cluster.run("events").stdout

    pool.restore_rows()
    pool.expect_no_loss()


def test_scrub_lists_lost_blocks_until_they_are_overwritten(cluster, pool):
    pool.damage_lost_block()
    cluster.run("disk", "scrub", pool.name)
    wait_until(lambda: len(pool.list_reported_blocks()) == 4, "the blocks of the row are listed")
    reported_blocks = pool.list_reported_blocks()
    assert reported_blocks == pool.list_unreadable_blocks()
    assert pool.get_status()["lost_bytes"] == 4 * BLOCK_SIZE
    for offset in reported_blocks:
        pool.write(offset, b"n" * BLOCK_SIZE)
    pool.expect_no_loss()


@pytest.mark.parametrize("tree", MAP_PAGE_KINDS)
def test_unreadable_map_pages_block_no_write(cluster, pool, tree):
    pool.damage_rows(pool.find_rows(MAP_PAGE_KINDS[tree], lambda tag: True))
    pool.write(SECTOR_SIZE, b"s" * SECTOR_SIZE)
    generator = random.Random(3)
    for _ in range(100):
        pool.write(generator.randrange(8, 12) * MIB, generator.randbytes(MIB))
    pool.wait_for_checkpoint()
    pool.take_over()

    assert pool.is_readable(SECTOR_SIZE, SECTOR_SIZE)
    assert pool.is_readable(8 * MIB, 4 * MIB)
    unreadable_blocks = set(pool.list_unreadable_blocks())
    assert unreadable_blocks
    wait_until(lambda: unreadable_blocks <= set(pool.list_reported_blocks()), "they are listed")
    pool.restore_rows()
    pool.expect_no_loss()
