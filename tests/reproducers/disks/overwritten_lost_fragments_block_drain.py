# Extended: it drains a shelf in real time, and a unit test covers the bug.
"""Once the lost blocks are overwritten, a drain ends and a scrub clears the alert.

One row of a compressed volume, which is the default, is damaged beyond its parity. A shelf is being
retired, and all other data moves. The operator follows docs/runbook.md#lost-data: the host
overwrites the listed ranges, `loss list` becomes empty, and a scrub runs. The damaged segment stays
allocated nevertheless, so `disk retire-shelf` never returns, and the scrub still reports a lost
row. `loss discard` is refused. Only further writes near those blocks, which nothing names, end
that.

Cause: an unreadable fragment has no readable key, so garbage collection can rule it out only by its
dead mark (BlockMapWriter::keep_unreadable_fragments(), src/store/map/block_relocation.cc). That
is set only when the overwrite's entry leaves the buffer of an interior page, and nothing flushes
it.

--control stores the same data in a volume with `--compression off`.
"""
import os
import time

from harness.attachment import Attachment, write_bytes
from harness.cluster import POOL, get_output
from harness.pool_disks import get_disk_path, list_stripe_headers, replace_cell
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import BLOCK_SIZE, MIB
from harness.waiting import poll_until, wait_until

SHELF_COUNT = 4
RETIRED_SHELF = "pair0-shelf3"
DATA_TAG_KINDS = (1, 6)  # See docs/formats/store.md#block-tags.
CONTENTS = b"".join(os.urandom(2000).ljust(BLOCK_SIZE, b"\0")
                    for _ in range(64 * MIB // BLOCK_SIZE))
DRAIN_TIMEOUT_SECONDS = 45


def damage_data_row(cluster):
    headers = [header for header in list_stripe_headers(cluster)
               if len(header.tags) > 100 and header.tags[0][0] in DATA_TAG_KINDS]
    offset = headers[len(headers) // 2].offset + 5 * BLOCK_SIZE
    for shelf_index in range(SHELF_COUNT):
        for disk_index in range(2):
            replace_cell(get_disk_path(cluster, shelf_index, disk_index), offset)


def run_scrub(cluster):
    count = cluster.get_pool()["completed_scrub_count"]
    cluster.run("disk", "scrub", POOL)
    cluster.wait_for_pool(completed_scrub_count=count + 1)


def list_losses(cluster):
    return cluster.run_json("loss", "list")["losses"]


def main():
    with start_cluster(pool_size="128M") as cluster:
        cluster.compression = "off" if IS_CONTROL else None
        cluster.run_dev("add-shelf", "pair0")
        handle = Attachment(cluster, cluster.create_volume("data", len(CONTENTS))).handle
        write_bytes(handle, CONTENTS)
        cluster.wait_for_checkpoint()
        wait_for_repair(cluster)
        damage_data_row(cluster)
        run_scrub(cluster)
        wait_until(lambda: list_losses(cluster), "the losses are listed")
        cluster.run("disk", "retire-shelf", RETIRED_SHELF, "--no-wait")
        time.sleep(5)

        for loss in list_losses(cluster):
            handle.pwrite(CONTENTS[loss["offset"]:][:loss["length"]], loss["offset"])
        wait_until(lambda: not list_losses(cluster), "no loss is listed")
        is_drained = bool(poll_until(lambda: cluster.get_node(RETIRED_SHELF)["state"] == "unused",
                                     DRAIN_TIMEOUT_SECONDS))
        run_scrub(cluster)
        lost_row_count = cluster.get_pool()["lost_row_count"]
        if not is_drained:
            print(get_output(cluster.run("loss", "discard", POOL, "--yes", expected_status=None)))
        return (not is_drained or lost_row_count > 0,
                f"no loss is listed; the drain has ended: {is_drained}; the scrub reports "
                f"{lost_row_count} lost rows")


run_script(main)
