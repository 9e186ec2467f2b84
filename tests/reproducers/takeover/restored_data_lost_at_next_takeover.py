"""Data that is written after the "Lost data" procedure stays readable.

Three data disks of a 4+2 pool are lost. The operator follows docs/disks.md and docs/runbook.md:
`disk replace --accept-data-loss`, `disk scrub`, overwrite the volume from a backup, scrub again.
`loss list` is then empty and every block reads back. A planned takeover, on healthy disks, makes
the restored blocks fail with EIO.

The volume's ownership pages were lost on disk but are in the owner's page cache. Garbage collection
cannot move them because their stripe header is lost too, an overwrite does not change them, and the
loss monitor reads them from the cache. The script chooses the three disks so that they include that
header, which a random choice does half of the time.

--control runs a takeover before the restore too, so that the owner has no cached pages.
"""

import os
import struct
import time

import nbd

from harness.attachment import Attachment
from harness.cluster import POOL, SHELVES
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, SetupError, make_cluster, run_script, start_with_sync
from harness.waiting import wait_until

BLOCK_SIZE = 4096
OWNERSHIP_PAGE_KIND = 4
# One block in each 256 KiB chunk, so that 12 MiB of data need many ownership pages.
OFFSETS = [index * 64 * BLOCK_SIZE for index in range(3000)]
DISKS = [f"{shelf}/{POOL}-data{slot}" for shelf in SHELVES for slot in range(2)]


def write_blocks(gateway):
    blocks = {offset: os.urandom(BLOCK_SIZE) for offset in OFFSETS}
    for offset, block in blocks.items():
        gateway.handle.pwrite(block, offset)
    return blocks


def count_bad_blocks(gateway, blocks):
    bad_count = 0
    for offset, block in blocks.items():
        try:
            bad_count += gateway.handle.pread(BLOCK_SIZE, offset) != block
        except nbd.Error:
            bad_count += 1
    return bad_count


def find_ownership_header_disk(cluster):
    """Return the disk with the header of the stripe that has the most ownership pages."""
    candidates = []
    for disk in DISKS:
        image = (cluster.directory / f"{disk}.disk").read_bytes()
        for start in range(0, len(image), BLOCK_SIZE):
            if not image.startswith(b"STRP", start + 4):
                continue
            entry_count = struct.unpack_from("<I", image, start + 28)[0]
            kinds = [
                struct.unpack_from("<I", image, start + 36 + 20 * index)[0]
                for index in range(min(entry_count, 203))
            ]
            candidates.append((kinds.count(OWNERSHIP_PAGE_KIND), disk))
    return max(candidates)[1]


def run_scrub(cluster):
    scrub_count = cluster.get_pool()["completed_scrub_count"]
    cluster.run("disk", "scrub", POOL)
    wait_until(lambda: cluster.get_pool()["completed_scrub_count"] > scrub_count, "the scrub ends")
    time.sleep(3)


def move_pool(cluster):
    wait_for_repair(cluster)
    cluster.run("takeover", cluster.get_pool()["current_owner"])


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, pool_size="128M", journal_size="256M",
                        settings={"checkpoint.interval": "5s"})
        cluster.create_volume("records", "1G")
        gateway = Attachment(cluster, "records")
        write_blocks(gateway)
        cluster.wait_for_checkpoint()

        header_disk = find_ownership_header_disk(cluster)
        lost_disks = [header_disk, *[disk for disk in DISKS if disk != header_disk][:2]]
        shelves = sorted({disk.split("/")[0] for disk in lost_disks})
        cluster.run_dev("kill", *shelves)
        for disk in lost_disks:
            (cluster.directory / f"{disk}.disk").unlink()
        cluster.run_dev("start", *shelves)
        wait_until(
            lambda: [disk["state"] for disk in cluster.list_disks()].count("missing") == 3,
            "three disks are missing",
        )
        for disk in lost_disks:
            cluster.run("disk", "replace", disk, "--accept-data-loss", expected_status=None)
        wait_for_repair(cluster)
        if IS_CONTROL:
            cluster.wait_for_checkpoint()
            move_pool(cluster)
        run_scrub(cluster)
        print(f"after the loss of {lost_disks}: lost_bytes {cluster.get_pool()['lost_bytes']}")

        blocks = write_blocks(gateway)
        cluster.wait_for_checkpoint()
        run_scrub(cluster)
        if not IS_CONTROL:
            wait_until(lambda: not cluster.run_json("loss", "list")["losses"], "no loss is listed")
        if count_bad_blocks(gateway, blocks) != 0:
            raise SetupError("the restored blocks are not readable before the takeover")
        print(
            f"restored and read back {len(blocks)} blocks; lost_bytes "
            f"{cluster.get_pool()['lost_bytes']}"
        )

        move_pool(cluster)
        bad_count = count_bad_blocks(gateway, blocks)
        return (
            bad_count > 0,
            (
                f"after a planned takeover, {bad_count} of {len(blocks)} restored "
                "blocks are unreadable"
            ),
        )


run_script(check_case)
