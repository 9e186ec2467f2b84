"""`disk add` works online, and no command loses data without --accept-data-loss.

A pool gets two further data disks per shelf by `disk add`, and a host writes. The shelves' machines
still have the earlier cluster file, which nothing reports. After their next restart the added disks
are `unavailable`. The operator runs `disk add` again, as docs/disks.md says, and repeats it when it
fails. Each run gives an intact file a new disk ID before it is refused.
The shelves then restart with the right cluster file. The disks stay `missing`, and the only remedy
that docs/disks.md has left is `disk replace --accept-data-loss`.

--control restarts the shelves with the right cluster file without repeating `disk add`.
"""

import os
import re
import threading
import time

import nbd

from harness.attachment import Attachment, write_bytes
from harness.cluster import POOL, SHELVES, get_output
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.units import MIB

SIZE_MIB = 96


def set_disk_count(cluster, count):
    cluster.edit_config("^data_disks_per_shelf = .*", f"data_disks_per_shelf = {count}", 1)


def list_disk_states(cluster):
    return {disk["name"]: disk["state"] for disk in cluster.list_disks()
            if disk["state"] != "online"}


def count_correct_mebibytes(cluster, contents, timeout_seconds=20):
    results = []

    def read_volume():
        gateway = Attachment(cluster, "records", "--read-only")
        for offset in range(0, len(contents), MIB):
            try:
                results.append(gateway.handle.pread(MIB, offset) == contents[offset:offset + MIB])
            except nbd.Error:
                results.append(False)

    thread = threading.Thread(target=read_volume, daemon=True)
    thread.start()
    thread.join(timeout_seconds)
    return sum(results)


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, settings={"store.read_cache_size": "0"}, journal_size="32M")
        set_disk_count(cluster, 4)
        cluster.run("disk", "add", POOL)
        cluster.create_volume("records", f"{SIZE_MIB}M")
        contents = os.urandom(SIZE_MIB * MIB)
        with Attachment(cluster, "records") as handle:
            write_bytes(handle, contents)
        cluster.wait_for_checkpoint()
        wait_for_repair(cluster)

        set_disk_count(cluster, 2)  # The file on the shelves' machines.
        for shelf in SHELVES:
            cluster.stop_node(shelf)
        cluster.run_dev("start", *SHELVES)
        set_disk_count(cluster, 4)
        time.sleep(3)
        print("after the shelves' restart:", list_disk_states(cluster))
        print(cluster.run("status").stdout.split("\n\n")[-1])
        if not IS_CONTROL:
            for _ in range(8):
                result = cluster.run("disk", "add", POOL, expected_status=None)
                print(f"disk add exits with {result.returncode}: {get_output(result)}")
                if result.returncode == 0:
                    break
                if advice := re.search("set (data_disk_size = .*)", get_output(result)):
                    cluster.edit_config("^data_disk_size = .*", advice[1], 1)

        for shelf in SHELVES:
            cluster.stop_node(shelf)
        cluster.run_dev("start", *SHELVES)
        time.sleep(5)
        print(cluster.run("status").stdout.split("\n\n")[-1])
        states = list_disk_states(cluster)
        print("with every original file in place:", states)
        missing_names = [name for name, state in states.items() if state == "missing"]
        for name in missing_names:
            if cluster.run("disk", "replace", name, expected_status=None).returncode != 0:
                cluster.run("disk", "replace", name, "--accept-data-loss", expected_status=None)
        time.sleep(3)
        correct_count = count_correct_mebibytes(cluster, contents)
        return bool(missing_names) or correct_count != SIZE_MIB, (
            f"{len(missing_names)} intact disks are `missing`; after the documented remedy, "
            f"{correct_count} of {SIZE_MIB} MiB are readable")


run_script(check_case)
