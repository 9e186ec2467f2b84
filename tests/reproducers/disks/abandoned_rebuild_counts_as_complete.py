"""Once degraded_bytes is 0, data survives the loss of one shelf.

pair0-shelf1 is replaced. During its rebuild, one disk of pair0-shelf0 gives read errors for a
little over 60 s, as with a bad cable. The rebuild then marks the rows that it could not decode as
rebuilt. After a planned takeover the read errors end, all data reads back, `loss list` is empty,
every disk is `online` and degraded_bytes is 0. The parity columns on pair0-shelf1 are still empty.
The operator replaces pair0-shelf0 by the runbook, and data is lost.

--no-takeover  omits the takeover.
--control      ends the read errors after 10 s, before the rebuild gives up.
"""

import os
import sys
import time

import nbd

from harness.attachment import Attachment, write_bytes
from harness.cluster import POOL, SHELVES
from harness.faulty_shelves import mount_faulty_shelves
from harness.redundancy import is_repaired, wait_for_repair
from harness.reproducer import IS_CONTROL, SetupError, make_cluster, run_script, start_with_sync
from harness.units import MIB
from harness.waiting import wait_until

LABEL_SIZE = 8192
REQUEST_SIZE = 64 * 1024


def count_bad_bytes(gateway, contents):
    bad_bytes = 0
    for offset in range(0, len(contents), REQUEST_SIZE):
        try:
            is_equal = (
                gateway.handle.pread(REQUEST_SIZE, offset)
                == contents[offset:offset + REQUEST_SIZE]
            )
        except nbd.Error:
            is_equal = False
        bad_bytes += 0 if is_equal else REQUEST_SIZE
    return bad_bytes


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
            cluster.stop_node(SHELVES[1])
            for path in (cluster.directory / SHELVES[1]).glob("*.disk"):
                path.unlink()
            set_faults(SHELVES[0], [["read", f"/{POOL}-data0.disk", LABEL_SIZE, 1 << 40]])
            cluster.run_dev("start", SHELVES[1])
            deadline = time.monotonic() + (10 if IS_CONTROL else 75)
            while time.monotonic() < deadline and not is_repaired(cluster):
                time.sleep(0.5)
            print("degraded_bytes during the read errors:", cluster.get_pool()["degraded_bytes"])
            time.sleep(2)
            if "--no-takeover" not in sys.argv:
                cluster.run("takeover", "pair0-a")
            set_faults(SHELVES[0], [])

            wait_for_repair(cluster)
            wait_until(lambda: not cluster.run_json("loss", "list")["losses"], "no loss is listed")
            time.sleep(3)
            if count_bad_bytes(gateway, contents) != 0:
                raise SetupError("the data is not readable after the read errors have ended")
            wait_for_repair(cluster)
            print(
                "all data reads back, and `status` is:\n"
                + cluster.run("status").stdout.split("\n\n", 1)[1]
            )

            cluster.stop_node(SHELVES[0])
            for path in (cluster.directory.parent / SHELVES[0]).glob("*.disk"):
                path.unlink()
            cluster.run_dev("start", SHELVES[0])
            wait_for_repair(cluster)
            bad_bytes = count_bad_bytes(gateway, contents)
        return (
            bad_bytes > 0,
            (
                f"after the next shelf's replacement, {bad_bytes} of {len(contents)} "
                "bytes are unreadable"
            ),
        )


run_script(check_case)
