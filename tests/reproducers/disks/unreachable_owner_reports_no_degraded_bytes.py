# Extended: a throttled rebuild must outlast the set-up.
"""`degraded_bytes` is 0 only if any one shelf can be lost.

A shelf has been replaced, and its rebuild is running. The operator's machine cannot reach the
owner, which serves its hosts. `status --json` exits with 0, and shows the pool as `online` with
`degraded_bytes` and `unprotected_bytes` 0, which docs/guarantees.md gives as the sign that the
repair has ended. The operator stops the next shelf, and the hosts' reads wait. Had that shelf been
replaced too, the data would be lost. An offline pool, as during a takeover, reports the same zeros.

Cause: describe_pool() (src/manager/admin/status_report.cc) takes these fields from the
partner's reply, or from a default one, if the owner has not answered.

--control lets the operator's machine reach the owner.
"""
import os
import shutil
import tomllib

from harness.attachment import Attachment, read_range, write_bytes
from harness.cluster import SHELVES
from harness.packet_filter import make_group_prefix, set_packet_filter
from harness.redundancy import wait_for_repair
from harness.reproducer import (IS_CONTROL, PAUSE_LIMIT_SECONDS, SetupError, run_script,
                                start_cluster)
from harness.units import MIB
from harness.waiting import wait_until

OPERATOR_GROUP_ID = 4242
CONTENTS = os.urandom(64 * MIB)


def main():
    # The lowest rebuild rate stands in for a pool that takes a minute to rebuild.
    with start_cluster(settings={"rebuild.bytes_per_second": "1M"}) as cluster:
        cluster.compression = None
        handle = Attachment(cluster, cluster.create_volume("data", len(CONTENTS))).handle
        write_bytes(handle, CONTENTS)
        cluster.wait_for_checkpoint()
        wait_for_repair(cluster)
        cluster.run_dev("kill", SHELVES[0])
        shutil.rmtree(cluster.directory / SHELVES[0])
        cluster.run_dev("start", SHELVES[0])
        wait_until(lambda: cluster.get_pool()["rebuild"], "the rebuild runs")
        wait_until(lambda: cluster.get_node(SHELVES[0])["state"] == "up", "the shelf is up")

        if not IS_CONTROL:
            owner = tomllib.loads(cluster.config_path.read_text())["pairs"][0]["controllers"][0]
            port = int(owner["address"].split(":")[1])
            set_packet_filter(f"meta skgid {OPERATOR_GROUP_ID} tcp dport {port}-{port + 1} drop")
        pool = cluster.with_prefix(make_group_prefix(OPERATOR_GROUP_ID)).get_pool()
        actual_bytes = cluster.get_pool()["degraded_bytes"]
        if actual_bytes == 0:
            raise SetupError("the rebuild has ended too early")
        report = (f"status shows the pool as {pool['state']} with degraded_bytes="
                  f"{pool['degraded_bytes']}, and its owner has {actual_bytes}")
        if pool["degraded_bytes"] != 0:
            return False, report

        cluster.stop_node(SHELVES[1])
        is_readable = all(read_range(handle, MIB, offset, PAUSE_LIMIT_SECONDS)
                          for offset in range(0, len(CONTENTS), MIB))
        return True, f"{report}; without {SHELVES[1]}, the data is readable: {is_readable}"


run_script(main)
