"""Without any fault, a write to a shared volume succeeds.

Two NVMe hosts alternately write one sector, each with its own constant value. Every write starts
after the previous one has completed. db1 alternates between two I/O queues, as a process does that
runs on two CPUs. Its kernel delays the TCP ACK of a completion by 40 ms, so the pool takes the next
write for a retry and refuses it with a final Internal Error.
--control uses one queue.
"""

import collections
import contextlib
from pathlib import Path

from harness.nvme_initiator import SUCCESS, NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, Verdict, run_scenario, start_cluster

WRITE_COUNT = 200


def run_writes(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    with start_cluster(directory=directory, pool_size="512M", journal_size="32M") as cluster:
        cluster.run("volume", "create", "data", "--size", "4M", "--controller", "pair0-a",
                    "--shared")
        paths = []
        for name in ("db1", "db2"):
            host = NvmeInitiator(cluster, name)
            cluster.run("volume", "map", "data", name, "--allow-duplicate-writes")
            paths.append(host.connect_path("pair0-a", queue_count=2))
        namespace_id = get_namespace_id(cluster, "data")
        status_counts = collections.Counter()
        for index in range(WRITE_COUNT):
            paths[0].io_queue = paths[0].io_queues[0 if IS_CONTROL else index % 2]
            status_counts[hex(paths[0].write_sector(namespace_id, b"A"))] += 1
            assert paths[1].write_sector(namespace_id, b"B") == SUCCESS
        return (status_counts[hex(SUCCESS)] != WRITE_COUNT,
                f"the writes of db1 had the statuses {dict(status_counts)}")


run_scenario(run_writes)
