"""A pool whose journals and data are intact returns without --accept-data-loss.

All nodes stop in order after a checkpoint. The log disks of two shelves are replaced with empty
files, and all nodes start. Both journals are current, and no write is lost.

--control replaces one log disk.
"""

import os
import time

from operator_support import IS_CONTROL, MIB, POOL, SHELVES, Cluster, run_case


def check_case():
    with Cluster() as cluster:
        cluster.start()
        cluster.create_volume("records", "4M")
        contents = os.urandom(4 * MIB)
        with cluster.attach("records") as gateway:
            gateway.write_bytes(contents)
        cluster.wait_for_checkpoint()
        cluster.run_dev("down")
        for shelf in SHELVES[:1 if IS_CONTROL else 2]:
            (cluster.directory / shelf / f"{POOL}-log.disk").unlink()
        cluster.run_dev("up", "--timeout", "15s", check=False)
        time.sleep(1)
        pool = cluster.get_pool()
        if pool["state"] != "online":
            return True, f"the pool is offline: {pool['reason']}"
        is_correct = cluster.attach("records").read_bytes(len(contents)) == contents
        return not is_correct, f"the pool is online; the data is correct: {is_correct}"


run_case(check_case)
