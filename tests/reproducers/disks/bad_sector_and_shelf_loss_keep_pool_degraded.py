# Known issue: shows in some runs.
"""After the replacement of a shelf, a pool regains its redundancy.

One sector of host data is permanently unreadable when another shelf returns empty. The rebuild
cannot decode that row, so degraded_bytes stays above 0 until the segment is collected.

--control has no bad sector.
"""
from pathlib import Path

from disk_support import (BLOCK_SIZE, IS_CONTROL, MIB, Cluster, SetupError, fill_volume, run_script,
                          wait_until)

BLOCK_COUNT = 4 * MIB // BLOCK_SIZE
REBUILD_TIMEOUT_SECONDS = 15


def main():
    with Cluster("64M", "16M", {"store.read_cache_size": "0"}) as cluster:
        cluster.create_volume("volume", "4M")
        with cluster.attach("volume") as handle:
            fill_volume(handle, BLOCK_COUNT)
        cluster.wait_for_checkpoint()
        header = max((header for header in cluster.list_stripe_headers()
                      if header.tags and header.tags[0][0] == 1),
                     key=lambda header: len(header.tags))
        cluster.mount_failing_disks()
        cluster.wait_for_redundancy()
        if not IS_CONTROL:
            disk_name = Path(header.path).readlink().name
            Path(cluster.directory, "backing", f"{disk_name}.bad").write_text(
                str(header.offset + BLOCK_SIZE))
        cluster.start_rebuild((header.shelf_index + 1) % 3)
        try:
            wait_until(cluster.is_redundant, "the pool is redundant", REBUILD_TIMEOUT_SECONDS)
        except SetupError as error:
            print(f"BUG: {error}; degraded_bytes is {cluster.get_pool()['degraded_bytes']}")
            return 1
        print("OK: the pool is redundant")
        return 0


run_script(main)
