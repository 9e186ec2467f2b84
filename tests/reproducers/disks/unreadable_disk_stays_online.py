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

from harness.attachment import Attachment, read_bytes, write_bytes
from harness.cluster import POOL, SHELVES
from harness.faulty_shelves import mount_faulty_shelves
from harness.redundancy import is_repaired
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.units import MIB
from harness.waiting import wait_until


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, pool_size="32M", settings={"store.read_cache_size": "0"},
                        journal_size="32M")
        contents = os.urandom(8 * MIB)
        cluster.create_volume("records", len(contents))
        gateway = Attachment(cluster, "records")
        write_bytes(gateway.handle, contents)
        cluster.wait_for_checkpoint()
        with mount_faulty_shelves(cluster, SHELVES[:1]) as set_faults:
            if not IS_CONTROL:
                set_faults(SHELVES[0], [["read", f"/{POOL}-data0.disk", 0, 1 << 40]])
            cluster.run("disk", "scrub", POOL)
            wait_until(lambda: cluster.get_pool()["completed_scrub_count"] > 0, "the scrub ends")
            deadline = time.monotonic() + 25
            while time.monotonic() < deadline:
                if read_bytes(gateway.handle, len(contents)) != contents:
                    return True, "a read returned wrong data"
                if not IS_CONTROL and not is_repaired(cluster):
                    return False, f"the disk is reported as {cluster.list_disks()[0]['state']}"
                time.sleep(1)
            print(cluster.run("status").stdout.split("\n\n", 1)[1] + str(cluster.list_disks()[0]))

            cluster.stop_node(SHELVES[1])
            for path in (cluster.directory / SHELVES[1]).glob("*.disk"):
                path.unlink()
            cluster.run_dev("start", SHELVES[1])
            time.sleep(3)
            try:
                is_equal = read_bytes(gateway.handle, len(contents)) == contents
            except nbd.Error as error:
                return True, f"every disk was online; after a shelf's replacement: {error}"
        return not is_equal, f"after a shelf's replacement, the contents are equal: {is_equal}"


run_script(check_case)
