# Known issue: shows in every run.
"""Writes of 64 KiB on thousands of connections starve an iSCSI host's reads of 512 KiB.

Trigger, without any fault: 52 NVMe hosts with 64 I/O queues each have one write of 64 KiB in flight
on each queue, and the shelves write 30 MiB/s. These writes keep the memory budget at 168 MiB.
Effect: an iSCSI host that reads 512 KiB at a time from its own volume waits for tens of seconds for
one read. The same holds for every iSCSI command that needs a BufferLease, such as a write with an
R2T.
Cause: BufferLease::try_acquire (src/frontend/buffer_lease.cc) needs the share to be at most 168 MiB
at one of its polls. Waiting connections of that threshold get each released byte at once
(MemoryBudget::release_general_bytes), and promote_first_requests (src/frontend/memory_budget.cc)
does not promote leases.
--control has the iSCSI host read 256 KiB at a time, which needs no lease.
"""

import os
import time

from harness.cluster import SHELVES, STALL_TOLERANT_SETTINGS
from harness.iscsi_initiator import GOOD, create_iscsi_host
from harness.reproducer import (IS_CONTROL, PAUSE_LIMIT_SECONDS, SetupError, run_scenario,
                                start_manual_cluster)
from harness.units import MIB, SECTOR_SIZE
from harness.nvme_write_load import NvmeWriteLoad, raise_descriptor_limit

HOST_COUNT, QUEUE_COUNT = 52, 64
READ_SIZE = MIB // 4 if IS_CONTROL else MIB // 2
WARM_UP_SECONDS = 10
LOAD_SECONDS = 40


def run_case(stack, directory):
    raise_descriptor_limit()
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory,
                             pool_size="512M",
                             journal_size="32M",
                             settings=STALL_TOLERANT_SETTINGS))
    host = create_iscsi_host(cluster, "reader")
    cluster.run("volume", "map", cluster.create_volume(host.name), host.name)
    lun = host.find_lun(host.name)
    session = host.log_in(0)
    assert session.write(lun, 0, os.urandom(READ_SIZE)).status == GOOD
    load = NvmeWriteLoad(stack, cluster, HOST_COUNT, QUEUE_COUNT, 1, os.urandom(MIB // 16))
    cluster.run_dev("throttle", *SHELVES, "--rate", "30M")
    load.start_writes()
    time.sleep(WARM_UP_SECONDS)
    latencies, end_time = [], time.monotonic() + LOAD_SECONDS
    while (start_time := time.monotonic()) < end_time:
        try:
            response = session.read(lun,
                                    0,
                                    READ_SIZE // SECTOR_SIZE,
                                    timeout=2 * PAUSE_LIMIT_SECONDS)
            assert response.status == GOOD or response.is_retryable(), response
        except TimeoutError:
            end_time = 0
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.2)
    statuses = list(load.statuses)
    cluster.run_dev("throttle", *SHELVES, "--rate", "0")
    if len(statuses) < 1000 or any(statuses):
        raise SetupError(f"the neighbours completed {len(statuses)} writes with {set(statuses)}")
    return (max(latencies) > PAUSE_LIMIT_SECONDS,
            f"the longest of {len(latencies)} reads waited {max(latencies):.1f} s; the neighbours "
            f"completed {len(statuses)} writes")


if __name__ == "__main__":
    run_scenario(run_case)
