"""Damage beyond parity: what stays readable, what is listed, and what returns with the disks."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS
from harness.damaged_pool import (
    BLOCK_SIZE, CONTENTS, LOST_OFFSET, MIB, SECTOR_SIZE, SETTINGS, VOLUME, DamagedPool
)
from harness.waiting import wait_until

DATA_KIND = 1
BLOB_KIND = 2
MAP_PAGE_KINDS = {"location": 3, "ownership": 4}

pytestmark = pytest.mark.cluster_settings(SETTINGS)


@pytest.fixture
def pool(cluster, start_gateway):
    return DamagedPool(cluster, start_gateway(cluster.create_volume(VOLUME)).connect(VOLUME))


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


def test_pool_opens_when_its_manifest_returns(cluster, pool):
    cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
    pool.damage_rows(pool.find_rows(BLOB_KIND, lambda tag: True))
    cluster.run_dev("start", *WATCHDOGS, *CONTROLLERS, expected_status=None)
    wait_until(lambda: "manifest" in cluster.run("status", expected_status=None).stdout,
               "status names the damage")
    assert pool.get_status()["state"] == "offline"
    pool.restore_rows()
    cluster.wait_for_pools(state="online")
    pool.expect_no_loss()


def test_read_that_needs_an_absent_shelf_outlasts_checkpoints(cluster, pool, start_gateway):
    [row_offset] = pool.find_rows(DATA_KIND, lambda tag: tag[2:] == (0, LOST_OFFSET // BLOCK_SIZE))
    cluster.run("snapshot", "create", f"{VOLUME}@before")
    snapshot = start_gateway(f"{VOLUME}@before").connect(f"{VOLUME}@before")
    # The row then lacks both columns of two shelves.
    pool.paths = pool.paths[:2]
    pool.damage_rows({row_offset})
    cluster.run_dev("kill", SHELVES[1])
    buffer = nbd.Buffer(MIB)
    read = snapshot.aio_pread(buffer, 0)
    generator = random.Random(5)
    pool.write(LOST_OFFSET + SECTOR_SIZE, b"s" * SECTOR_SIZE)
    for index in range(8):
        pool.write((1 + index) * MIB, generator.randbytes(MIB))
        pool.wait_for_checkpoint()
    snapshot.poll(100)
    assert not snapshot.aio_command_completed(read)
    assert pool.list_losses() == []

    cluster.run_dev("start", SHELVES[1])
    while not snapshot.aio_command_completed(read):
        snapshot.poll(-1)
    assert buffer.to_bytearray() == CONTENTS[:MIB]
    pool.expect_no_loss()


def test_discard_unblocks_a_pool_whose_lost_blocks_fill_its_segments(unstarted_cluster,
                                                                     start_gateway):
    # The map is cached, so that only data is lost.
    cluster = unstarted_cluster.start(pool_size="24M", journal_size="8M",
                                      settings={**SETTINGS, "store.map_cache_size": "0"})
    gateway = start_gateway(cluster.create_volume(VOLUME))
    pool = DamagedPool(cluster, gateway.connect(VOLUME))
    refusal = cluster.run("loss", "discard", pool.name, "--yes", expected_status=1)
    assert "do not fail" in refusal.stderr
    generator = random.Random(4)
    is_blocked = threading.Event()

    def write_and_damage():
        # Each round leaves one lost block in each new segment, and overwrites most of the others.
        for round_index in range(1, 16):
            if is_blocked.is_set():
                break
            pool.damage_rows(pool.find_rows(DATA_KIND, lambda tag: tag[3] % 16 == round_index - 1))
            for offset in range(0, len(CONTENTS), 16 * BLOCK_SIZE):
                pool.write(offset + round_index * BLOCK_SIZE,
                           generator.randbytes((16 - round_index) * BLOCK_SIZE))

    def discard_until_written():
        cluster.run("loss", "discard", pool.name, "--yes", expected_status=None)
        return writes.done()

    with ThreadPoolExecutor() as executor:
        writes = executor.submit(write_and_damage)
        try:
            wait_until(lambda: "Checkpoints fail" in cluster.run("status").stdout, "writes wait")
            assert "--yes" in cluster.run("loss", "discard", pool.name, expected_status=1).stderr
        finally:
            is_blocked.set()
            try:
                wait_until(discard_until_written, "the writes complete", interval=1)
            finally:
                if not writes.done():
                    gateway.process.kill()  # The executor would wait for the write forever.
        writes.result()

    wait_until(lambda: "destroyed" in cluster.run("loss", "list").stdout, "discarded blocks")
    assert pool.list_unreadable_blocks()
    for offset in range(0, len(CONTENTS), MIB):
        pool.write(offset, generator.randbytes(MIB))
    pool.expect_no_loss()
