"""Without any fault, an NVMe write of unique data succeeds.

A host spreads 20,480 writes of distinct data evenly over 64 I/O queues, 8 at a time on each. No
queue is idle or abandoned, but none sends 258 commands within the association's last 4,096 writes,
so writes get Internal Path Error. --control uses 4 queues.
"""

import collections
import contextlib
import struct
from pathlib import Path

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.nvme_initiator import SUCCESS, WRITE, NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, Verdict, run_scenario, start_cluster

QUEUE_COUNT = 4 if IS_CONTROL else 64
QUEUE_DEPTH = 8
WRITE_COUNT = 20480


def submit_write(queue, namespace_id: int, index: int) -> int:
    return queue.submit_command(WRITE, namespace_id, (index,), struct.pack("<Q", index) * 64)


def run_writes(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    with start_cluster(directory=directory, pool_size="512M", journal_size="32M",
                       settings=STALL_TOLERANT_SETTINGS) as cluster:
        cluster.create_volume("data")
        host = NvmeInitiator(cluster, "db1", "data")
        namespace_id = get_namespace_id(cluster, "data")
        path = host.connect_path("pair0-a", queue_count=QUEUE_COUNT)
        assert path.write_sector(namespace_id, b"0") == SUCCESS
        error_counts = collections.Counter()
        batch_size = QUEUE_COUNT * QUEUE_DEPTH
        for first_index in range(0, WRITE_COUNT, batch_size):
            commands = []
            for index in range(first_index, first_index + batch_size):
                queue = path.io_queues[index % QUEUE_COUNT]
                commands.append((queue, index, submit_write(queue, namespace_id, index)))
            for queue, index, command_id in commands:
                while (status := queue.wait_for_response(command_id).status) != SUCCESS:
                    assert status >> 8 == 3, f"write {index} failed with status {status:#x}"
                    error_counts[hex(status)] += 1
                    command_id = submit_write(queue, namespace_id, index)
        return bool(error_counts), (
            f"{WRITE_COUNT} writes on {QUEUE_COUNT} queues had the errors {dict(error_counts)}")


run_scenario(run_writes)
