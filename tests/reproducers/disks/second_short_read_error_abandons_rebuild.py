"""A rebuild continues after a takeover, and with degraded_bytes 0 data survives the loss of a
shelf.

A shelf's rebuild takes 80 s. A disk of another shelf gives read errors twice: for 1 s at the start,
and for 3 s a minute later, at the end of which the owner crashes. Once every disk is online,
degraded_bytes is 0 and all data reads back, the third shelf's data disks are replaced.

Expected: every block is readable. With the bug, the rebuild gave up at once in the second period of
errors, because its 60 s timeout began in the first. --control leaves the first period out.
"""
import time

from harness.attachment import Attachment, fill_blocks, verify_blocks
from harness.failing_data_disks import mount_failing_disks, set_disk_fault, start_rebuild
from harness.pool_disks import start_store_cluster, wait_for_next_checkpoint
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, SetupError, run_script
from harness.units import BLOCK_SIZE, MIB
from harness.waiting import wait_until

BLOCK_COUNT = 80 * MIB // BLOCK_SIZE


def main():
    settings = {
        "journal.sync": "true",
        "rebuild.bytes_per_second": "1M",
        "store.read_cache_size": "1M",
        "giveback.automatic": "false",
    }
    with start_store_cluster("256M", "32M", settings) as cluster:
        mount_failing_disks(cluster)
        cluster.create_volume("volume", "80M")
        with Attachment(cluster, "volume") as handle:
            fill_blocks(handle, BLOCK_COUNT)
            wait_for_next_checkpoint(cluster)
            start_rebuild(cluster, 0)
            time.sleep(2)
            if not IS_CONTROL:
                set_disk_fault(cluster, 1, 0, "read", "fail")
                time.sleep(1)
                set_disk_fault(cluster, 1, 0, "read", None)
            time.sleep(61)
            set_disk_fault(cluster, 1, 0, "read", "fail")
            time.sleep(3)
            cluster.run_dev("kill", "pair0-a")
            set_disk_fault(cluster, 1, 0, "read", None)
            cluster.run_dev("start", "pair0-a")
            wait_for_repair(cluster)
            print(
                cluster.read_log("pair0-a").count("cannot be rebuilt"),
                "steps of the rebuild were given up",
            )
            if verify_blocks(handle, BLOCK_COUNT) != ([], []):
                raise SetupError("the volume is not intact before the second replacement")
            wait_until(
                lambda: "unreadable" not in cluster.run("loss", "list",
                                                        expected_status=None).stdout,
                "`loss list` is empty",
            )
            wait_for_repair(cluster)
            start_rebuild(cluster, 2)
            unreadable_indexes, wrong_indexes = verify_blocks(handle, BLOCK_COUNT)
    has_bug = bool(unreadable_indexes or wrong_indexes)
    print(
        f"{'BUG' if has_bug else 'OK'}: {len(unreadable_indexes)} blocks give EIO and"
        f" {len(wrong_indexes)} have wrong contents after the loss of one shelf's data disks in a"
        " pool with degraded_bytes 0"
    )
    return int(has_bug)


run_script(main)
