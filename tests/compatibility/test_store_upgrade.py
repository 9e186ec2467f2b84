"""Stores that an earlier release has aged or damaged."""

import random

import pytest

from harness.damaged_pool import BLOCK_SIZE, LOST_OFFSET, MIB, SECTOR_SIZE, SETTINGS, DamagedPool
from harness.gateway import Gateway
from harness.releases import ONLY_FIRST_RELEASE
from harness.waiting import wait_until

VOLUME_SIZE = 8 * MIB


@pytest.fixture
def released(unstarted_released):
    return unstarted_released


class AgedVolumes:
    """Random changes to a family of volumes and snapshots, beside a model of their blocks."""

    def __init__(self, seed):
        self.generator = random.Random(seed)
        self.blocks = {"v0": {}}  # By name, then by block index. Each write has distinct contents.
        self.name_count = 0

    def change_contents(self, cluster, name):
        with Gateway(cluster, [name]) as gateway:
            handle = gateway.connect(name)
            for _ in range(60):
                count = self.generator.choice([1, 1, 3, 70, 400])
                first = self.generator.randrange(VOLUME_SIZE // BLOCK_SIZE - count)
                indexes = range(first, first + count)
                if self.generator.random() < 0.1:
                    handle.trim(count * BLOCK_SIZE, first * BLOCK_SIZE)
                    for index in indexes:
                        self.blocks[name].pop(index, None)
                else:
                    written = {index: self.generator.randbytes(16) for index in indexes}
                    handle.pwrite(b"".join(value * 256 for value in written.values()),
                                  first * BLOCK_SIZE)
                    self.blocks[name].update(written)

    def run_rounds(self, cluster, round_count):
        for _ in range(round_count):
            name = self.generator.choice([name for name in self.blocks if "@" not in name])
            self.change_contents(cluster, name)
            self.name_count += 1
            snapshot = f"{name}@s{self.name_count}"
            cluster.run("snapshot", "create", f"s{self.name_count}", "--volume", name)
            self.blocks[snapshot] = dict(self.blocks[name])
            snapshots = [name for name in self.blocks if "@" in name]
            if self.name_count % 6 == 0:
                source = self.generator.choice(snapshots)
                cluster.run("volume", "clone", f"v{self.name_count}", "--from", source)
                self.blocks[f"v{self.name_count}"] = dict(self.blocks[source])
            if len(snapshots) > 4:
                deleted = self.generator.choice(snapshots)
                volume, snapshot_name = deleted.split("@")
                cluster.run("snapshot", "delete", snapshot_name, "--volume", volume)
                del self.blocks[deleted]

    def verify_pool(self, cluster):
        with Gateway(cluster, list(self.blocks)) as gateway:
            for name, blocks in self.blocks.items():
                expected = b"".join(blocks.get(index, bytes(16)) * 256
                                    for index in range(VOLUME_SIZE // BLOCK_SIZE))
                is_equal = gateway.connect(name).pread(VOLUME_SIZE, 0) == expected
                assert is_equal, name
        values = {value for blocks in self.blocks.values() for value in blocks.values()}
        wait_until(
            lambda: cluster.get_pools("pair0-a")[0]["used_bytes"] == len(values) * BLOCK_SIZE,
            "the used bytes are those of the distinct blocks")


@pytest.mark.parametrize("seed", range(2))
def test_aged_store_keeps_its_contents_and_used_space(unstarted_cluster, released, seed):
    cluster = unstarted_cluster
    released.start(pool_size="128M", settings={"checkpoint.interval": "50ms"})
    released.create_volume("v0", str(VOLUME_SIZE))
    volumes = AgedVolumes(seed)
    volumes.run_rounds(released, 20)
    released.stop()
    cluster.run("check")

    cluster.run_dev("up")
    volumes.verify_pool(cluster)
    volumes.run_rounds(cluster, 10)
    volumes.verify_pool(cluster)
    cluster.stop()
    cluster.run("check")


@ONLY_FIRST_RELEASE
def test_block_that_the_release_discarded_is_listed(unstarted_cluster, released):
    released.start(settings=SETTINGS)
    with Gateway(released, [released.create_volume("records")]) as gateway:
        pool = DamagedPool(released, gateway.connect("records"))
        pool.damage_lost_block()
        pool.write(LOST_OFFSET, b"s" * SECTOR_SIZE)
        pool.wait_for_checkpoint()
        released.stop()
        pool.restore_rows()
        pool.cluster = unstarted_cluster
        pool.cluster.run_dev("up")

        wait_until(pool.list_losses, "the block is listed")
        assert pool.list_reported_blocks() == pool.list_unreadable_blocks() == [LOST_OFFSET]
        assert "destroyed" in pool.cluster.run("loss", "list").stdout
        pool.write(LOST_OFFSET, b"n" * BLOCK_SIZE)
        pool.expect_no_loss()
