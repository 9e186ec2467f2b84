# Extended: it depends on real time, and tests/unit/simulator covers the bug.
"""Pools return without a command once all machines run, and runbook procedures work.

Trigger: docs/runbook.md#recreating-a-pairs-pools, word for word. Its step 2 removes only the file
`journal` of each controller, so the local logs POOL.log stay. The new pool is healthy and serves
hosts. Later the pair is stopped in order and started again. --crash kills both controllers instead.

Effect: the new pool stays offline, with "the journal of pair0-a is damaged at LSN N, but it has
acknowledged LSN M", although nothing is damaged. --from-disk-log is refused. Only
--accept-data-loss returns it, which fails every attached host. `status` gives no warning before.
The state lasts until each controller has had a resync, or the new pool has journaled more bytes
than the earlier one did in its life.

Cause: the header of a local log has no pool UUID, so LocalLog::handle_header() at
src/journal/local_log.cc keeps the earlier pool's log ID and committed position.
LocalLog::start() clears that position only for a resync, and nothing else lowers it.
src/ha/recovery/local_log_recovery.cc then takes it for the new pool's acknowledged position.

--control also removes the files POOL.log.
"""

import shutil
import sys

from harness.cluster import CONTROLLERS, PAIR_NODES, SHELVES
from harness.gateway import Gateway
from harness.redundancy import wait_for_redundancy
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import poll_until, wait_until
from harness.writer import VerifyingWriter

VOLUME = "records"


def create_and_write_volume(cluster, write_count):
    cluster.create_volume(VOLUME, "8M")
    wait_for_redundancy(cluster)
    cluster.wait_for_pool(log_location="controllers")
    with Gateway(cluster, [VOLUME]) as gateway:
        writer = VerifyingWriter(gateway.connect(VOLUME), seed=write_count)
        writer.write_batch(write_count)
        writer.handle.shutdown()
    return writer


def stop_pair(cluster):
    for node in PAIR_NODES:
        cluster.stop_node(node)


def run_case():
    with start_cluster(pool_size="64M", settings={"journal.log": "controllers"}) as cluster:
        create_and_write_volume(cluster, 1000)

        stop_pair(cluster)
        for shelf in SHELVES:
            shutil.rmtree(cluster.directory / shelf)
        for controller in CONTROLLERS:
            (cluster.directory / controller / "journal").unlink()
            for path in (cluster.directory / controller).glob("*-pool*.log") if IS_CONTROL else ():
                path.unlink()
        cluster.run_dev("start", *reversed(PAIR_NODES))
        wait_until(lambda: all("are empty" in pool["reason"] for pool in cluster.get_pools()),
                   "the pools await their creation")
        result = cluster.run("pool", "create", "pair0", "--recreate", expected_status=None)
        if result.returncode != 0:
            return False, f"pool create is refused: {result.stderr.strip()}"
        writer = create_and_write_volume(cluster, 100)

        if "--crash" in sys.argv:
            cluster.run_dev("kill", *CONTROLLERS)
            cluster.run_dev("start", *CONTROLLERS)
        else:
            cluster.stop()
            cluster.run_dev("up", "--timeout", "5s", expected_status=None)
        if not poll_until(lambda: cluster.get_pool()["state"] == "online", 20):
            return True, f"all nodes run, and the pool is offline: {cluster.get_pool()['reason']}"
        with Gateway(cluster, [VOLUME], "--read-only") as gateway:
            writer.handle = gateway.connect(VOLUME)
            writer.verify_contents()
        return False, "the pool has returned with its data"


run_script(run_case)
