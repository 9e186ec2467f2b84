"""A rebuild continues after a takeover, and with degraded_bytes 0 data survives the loss of a
shelf.

A shelf's rebuild takes 80 s. A disk of another shelf gives read errors twice: for 1 s at the start,
and for 3 s a minute later, at the end of which the owner crashes. Once every disk is online,
degraded_bytes is 0 and all data reads back, the third shelf's data disks are replaced.

Expected: every block is readable. With the bug, the rebuild gave up at once in the second period of
errors, because its 60 s timeout began in the first. --control leaves the first period out.
"""
import time

from disk_support import (BLOCK_SIZE, IS_CONTROL, MIB, Cluster, SetupError, fill_volume, run_script,
                          verify_volume, wait_until)

BLOCK_COUNT = 80 * MIB // BLOCK_SIZE


def main():
    settings = {
        "journal.sync": "true",
        "rebuild.bytes_per_second": "1M",
        "store.read_cache_size": "1M",
        "giveback.automatic": "false",
    }
    with Cluster("256M", "32M", settings) as cluster:
        cluster.mount_failing_disks()
        cluster.create_volume("volume", "80M")
        with cluster.attach("volume") as handle:
            fill_volume(handle, BLOCK_COUNT)
            cluster.wait_for_checkpoint()
            cluster.start_rebuild(0)
            time.sleep(2)
            if not IS_CONTROL:
                cluster.set_disk_fault(1, 0, "read", "fail")
                time.sleep(1)
                cluster.set_disk_fault(1, 0, "read", None)
            time.sleep(61)
            cluster.set_disk_fault(1, 0, "read", "fail")
            time.sleep(3)
            cluster.run_dev("kill", "pair0-a")
            cluster.set_disk_fault(1, 0, "read", None)
            cluster.run_dev("start", "pair0-a")
            cluster.wait_for_redundancy()
            print(
                cluster.read_log("pair0-a").count("cannot be rebuilt"),
                "steps of the rebuild were given up",
            )
            if verify_volume(handle, BLOCK_COUNT) != ([], []):
                raise SetupError("the volume is not intact before the second replacement")
            wait_until(
                lambda: "unreadable" not in cluster.run("loss", "list", check=False).stdout,
                "`loss list` is empty",
            )
            cluster.wait_for_redundancy()
            cluster.start_rebuild(2)
            unreadable_indexes, wrong_indexes = verify_volume(handle, BLOCK_COUNT)
    has_bug = bool(unreadable_indexes or wrong_indexes)
    print(
        f"{'BUG' if has_bug else 'OK'}: {len(unreadable_indexes)} blocks give EIO and"
        f" {len(wrong_indexes)} have wrong contents after the loss of one shelf's data disks in a"
        " pool with degraded_bytes 0"
    )
    return int(has_bug)


run_script(main)
