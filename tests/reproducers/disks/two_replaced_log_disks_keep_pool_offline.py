"""A pool whose journals and data are intact returns without --accept-data-loss.

All nodes stop in order after a checkpoint. The log disks of two shelves are replaced with empty
files, and all nodes start. Both journals are current, and no write is lost.

--control replaces one log disk.
"""

import os
import time

from harness.attachment import Attachment, read_bytes, write_bytes
from harness.cluster import POOL, SHELF_LOG_SETTINGS, SHELVES
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.units import MIB


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, journal_size="32M", settings=SHELF_LOG_SETTINGS)
        cluster.create_volume("records", "4M")
        contents = os.urandom(4 * MIB)
        with Attachment(cluster, "records") as handle:
            write_bytes(handle, contents)
        cluster.wait_for_checkpoint()
        cluster.run_dev("down")
        for shelf in SHELVES[:1 if IS_CONTROL else 2]:
            (cluster.directory / shelf / f"{POOL}-log.disk").unlink()
        cluster.run_dev("up", "--timeout", "15s", expected_status=None)
        time.sleep(1)
        pool = cluster.get_pool()
        if pool["state"] != "online":
            return True, f"the pool is offline: {pool['reason']}"
        is_correct = read_bytes(Attachment(cluster, "records").handle, len(contents)) == contents
        return not is_correct, f"the pool is online; the data is correct: {is_correct}"


run_script(check_case)
