"""Stores that an earlier release has aged or damaged."""

import random

import pytest

from harness.damaged_pool import BLOCK_SIZE, LOST_OFFSET, MIB, SECTOR_SIZE, SETTINGS, DamagedPool
from harness.gateway import Gateway
from harness.releases import BUILT_RELEASES, FIRST_RELEASE, STORED_RELEASES
from harness.stored_clusters import load_cluster, make_pattern
from harness.waiting import wait_until

RECORDS = make_pattern("records", 16 * MIB)


class AgedVolumes:
    """Random changes to a family of volumes and snapshots, beside a model of their blocks."""

    def __init__(self, seed, volume_mib):
        self.volume_size = volume_mib * MIB
        self.generator = random.Random(seed)
        self.blocks = {"v0": {}}  # By name, then by block index. Each write has distinct contents.
        self.name_count = 0
        self.block_count = 0

    def make_value(self):
        self.block_count += 1
        return f"{self.block_count:16}"

    def change_contents(self, cluster, name):
        with Gateway(cluster, [name]) as gateway:
            handle = gateway.connect(name)
            for _ in range(60):
                count = self.generator.choice([1, 1, 3, 70, 50 * self.volume_size // MIB])
                first = self.generator.randrange(self.volume_size // BLOCK_SIZE - count)
                indexes = range(first, first + count)
                if self.generator.random() < 0.1:
                    handle.trim(count * BLOCK_SIZE, first * BLOCK_SIZE)
                    for index in indexes:
                        self.blocks[name].pop(index, None)
                else:
                    written = {index: self.make_value() for index in indexes}
                    handle.pwrite("".join(value * 256 for value in written.values()).encode(),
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
                expected = "".join(blocks.get(index, "\0" * 16) * 256
                                   for index in range(self.volume_size // BLOCK_SIZE)).encode()
                is_equal = gateway.connect(name).pread(self.volume_size, 0) == expected
                assert is_equal, name
        values = {value for blocks in self.blocks.values() for value in blocks.values()}
        wait_until(
            lambda: cluster.get_pools("pair0-a")[0]["used_bytes"] == len(values) * BLOCK_SIZE,
            "the used bytes are those of the distinct blocks")


def age_store(released, seed, volume_mib):
    released.start(pool_size=f"{16 * volume_mib}M", journal_size=f"{4 * volume_mib}M",
                   settings={"checkpoint.interval": "50ms"})
    released.create_volume("v0", f"{volume_mib}M")
    volumes = AgedVolumes(seed, volume_mib)
    volumes.run_rounds(released, 20)
    blocks = {name: sorted(values.items()) for name, values in volumes.blocks.items()}
    return blocks, volumes.name_count, volumes.block_count


# The archives are of smaller pools, because stale data does not compress.
@pytest.mark.parametrize("release, seed, volume_mib", [
    *((release, seed, 2) for seed, release in enumerate(STORED_RELEASES)),
    *((release, seed, 8) for release in BUILT_RELEASES for seed in range(2))])
def test_aged_store_keeps_its_contents_and_used_space(unstarted_cluster, release, seed, volume_mib):
    cluster = unstarted_cluster
    volumes = AgedVolumes(f"{seed} after the upgrade", volume_mib)
    blocks, volumes.name_count, volumes.block_count = load_cluster(
        cluster, release, age_store, seed, volume_mib)
    volumes.blocks = {name: dict(items) for name, items in blocks.items()}
    cluster.run("check")

    cluster.run_dev("up")
    volumes.verify_pool(cluster)
    volumes.run_rounds(cluster, 10)
    volumes.verify_pool(cluster)
    cluster.stop()
    cluster.run("check")


def discard_damaged_block(released):
    released.start(pool_size="64M", settings=SETTINGS)
    with Gateway(released, [released.create_volume("records")]) as gateway:
        pool = DamagedPool(released, gateway.connect("records"), RECORDS)
        pool.damage_lost_block()
        pool.write(LOST_OFFSET, b"s" * SECTOR_SIZE)
        pool.wait_for_checkpoint()
    released.stop()
    pool.restore_rows()


def test_block_that_the_release_discarded_is_listed(unstarted_cluster, start_gateway):
    cluster = unstarted_cluster
    load_cluster(cluster, FIRST_RELEASE, discard_damaged_block)
    cluster.run_dev("up")
    pool = DamagedPool(cluster, start_gateway("records").connect("records"), RECORDS,
                       is_written=True)

    wait_until(pool.list_losses, "the block is listed")
    assert pool.list_reported_blocks() == pool.list_unreadable_blocks() == [LOST_OFFSET]
    assert "destroyed" in cluster.run("loss", "list").stdout
    pool.write(LOST_OFFSET, b"n" * BLOCK_SIZE)
    pool.expect_no_loss()
