"""A data disk that is out of service is reported, and a shelf can be replaced.

Every read of one data disk fails with EIO, including those of its label, while its writes succeed.
Through host reads and a whole scrub the disk stays `online`, degraded_bytes stays 0 and `status`
has no note, so no alert can fire. The operator then replaces another shelf, which every documented
check allows, and the data becomes unreadable.

--control injects no read error.
"""

import os
import time

import nbd
from operator_support import (IS_CONTROL, MIB, POOL, SHELVES, Cluster, mount_faulty_shelves,
                              run_case, wait_until)


def check_case():
    with Cluster() as cluster:
        cluster.start(pool_size="32M", settings={"store.read_cache_size": "0"})
        contents = os.urandom(8 * MIB)
        cluster.create_volume("records", len(contents))
        gateway = cluster.attach("records")
        gateway.write_bytes(contents)
        cluster.wait_for_checkpoint()
        with mount_faulty_shelves(cluster, SHELVES[:1]) as set_faults:
            if not IS_CONTROL:
                set_faults(SHELVES[0], [["read", f"/{POOL}-data0.disk", 0, 1 << 40]])
            cluster.run("disk", "scrub", POOL)
            wait_until(lambda: cluster.get_pool()["completed_scrub_count"] > 0, "the scrub ends")
            deadline = time.monotonic() + 25
            while time.monotonic() < deadline:
                if gateway.read_bytes(len(contents)) != contents:
                    return True, "a read returned wrong data"
                if not IS_CONTROL and not cluster.is_redundant():
                    return False, f"the disk is reported as {cluster.list_disks()[0]['state']}"
                time.sleep(1)
            print(cluster.run("status").stdout.split("\n\n", 1)[1] + str(cluster.list_disks()[0]))

            cluster.stop_node(SHELVES[1])
            for path in (cluster.directory / SHELVES[1]).glob("*.disk"):
                path.unlink()
            cluster.run_dev("start", SHELVES[1])
            time.sleep(3)
            try:
                is_equal = gateway.read_bytes(len(contents)) == contents
            except nbd.Error as error:
                return True, f"every disk was online; after a shelf's replacement: {error}"
        return not is_equal, f"after a shelf's replacement, the contents are equal: {is_equal}"


run_case(check_case)
