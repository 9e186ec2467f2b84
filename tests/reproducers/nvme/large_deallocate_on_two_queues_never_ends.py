"""Dataset Management deallocates a volume of any size.

A host with two I/O queues deallocates a thin volume of 8 TiB with one command, and retries it on
the same queue after each path error. The command's own requests of 1 GiB overflow the association's
write history, so each attempt gets Internal Path Error. --control connects one queue.
"""

import contextlib
import struct
from pathlib import Path

from harness.nvme_initiator import SUCCESS, NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, Verdict, run_scenario, start_cluster

DATASET_MANAGEMENT, DEALLOCATE_FLAG = 0x09, 4
RANGE_COUNT, RANGE_SECTOR_COUNT = 8, 1 << 31
MAX_ATTEMPT_COUNT = 12


def run_deallocation(_stack: contextlib.ExitStack, directory: Path) -> Verdict:
    with start_cluster(directory=directory, pool_size="512M", journal_size="32M") as cluster:
        cluster.create_volume("data", f"{RANGE_COUNT}T")
        host = NvmeInitiator(cluster, "db1", "data")
        namespace_id = get_namespace_id(cluster, "data")
        path = host.connect_path("pair0-a", queue_count=1 if IS_CONTROL else 2)
        assert path.write_sector(namespace_id, b"0") == SUCCESS
        ranges = b"".join(struct.pack("<4xIQ", RANGE_SECTOR_COUNT, index * RANGE_SECTOR_COUNT)
                          for index in range(RANGE_COUNT))
        statuses = []
        while SUCCESS not in statuses and len(statuses) < MAX_ATTEMPT_COUNT:
            statuses.append(path.wait_for_response(path.io_queue.submit_command(
                DATASET_MANAGEMENT, namespace_id, (RANGE_COUNT - 1, DEALLOCATE_FLAG),
                ranges)).status)
        return SUCCESS not in statuses, f"the attempts had the statuses {list(map(hex, statuses))}"


run_scenario(run_deallocation)
