# Known issue: shows in some runs.
"""After the replacement of a shelf, a pool regains its redundancy.

One sector of host data is permanently unreadable when another shelf returns empty. The rebuild
cannot decode that row, so degraded_bytes stays above 0 until the segment is collected.

--control has no bad sector.
"""
from pathlib import Path

from harness.attachment import Attachment, fill_blocks
from harness.failing_data_disks import mount_failing_disks, start_rebuild
from harness.pool_disks import list_stripe_headers, start_store_cluster, wait_for_next_checkpoint
from harness.redundancy import is_repaired, wait_for_repair
from harness.reproducer import IS_CONTROL, run_script
from harness.units import BLOCK_SIZE, MIB
from harness.waiting import wait_until

BLOCK_COUNT = 4 * MIB // BLOCK_SIZE
REBUILD_TIMEOUT_SECONDS = 15


def main():
    with start_store_cluster("64M", "16M", {"store.read_cache_size": "0"}) as cluster:
        cluster.create_volume("volume", "4M")
        with Attachment(cluster, "volume") as handle:
            fill_blocks(handle, BLOCK_COUNT)
        wait_for_next_checkpoint(cluster)
        header = max((header for header in list_stripe_headers(cluster)
                      if header.tags and header.tags[0][0] == 1),
                     key=lambda header: len(header.tags))
        mount_failing_disks(cluster)
        wait_for_repair(cluster)
        if not IS_CONTROL:
            disk_name = Path(header.path).readlink().name
            Path(cluster.directory, "backing", f"{disk_name}.bad").write_text(
                str(header.offset + BLOCK_SIZE))
        start_rebuild(cluster, (header.shelf_index + 1) % 3)
        try:
            wait_until(lambda: is_repaired(cluster), "the pool is redundant",
                       REBUILD_TIMEOUT_SECONDS)
        except (AssertionError, TimeoutError) as error:
            print(f"BUG: {error}; degraded_bytes is {cluster.get_pool()['degraded_bytes']}")
            return 1
        print("OK: the pool is redundant")
        return 0


run_script(main)
