# Known issue: shows in every run.
"""Writes that wait for the journal on many NVMe queues stall the reads of another host and volume.

Trigger: the shelves write 3 MiB/s, so checkpoints lag. 14 NVMe hosts with 64 I/O queues each, as
Linux opens on 64 cores, have one write of 256 KiB in flight on each queue.
Effect: a host that only reads its own volume, 128 KiB at a time, waits for tens of seconds for
single reads. So does a host that writes 128 KiB at a time. An iSCSI host's pings are not read
meanwhile, so with the recommended timeouts it drops its session and starts again at the end.
Cause: the memory budget precedes the scheduler, and knows neither volumes nor reads. Each
connection may hold one request of over 68 KiB until 144 MiB are in use (MemoryAccount::find_tier,
src/frontend/memory_budget.cc). All further connections with such a request then wait in one FIFO
list (MemoryBudget::grant_reservations), which moves at the rate of the checkpoints.
--control has the 14 hosts keep the same writes in flight on one queue each.
"""

import os
import threading
import time

from harness.attachment import Attachment, write_bytes
from harness.cluster import SHELVES, STALL_TOLERANT_SETTINGS
from harness.reproducer import (IS_CONTROL, PAUSE_LIMIT_SECONDS, SetupError, run_scenario,
                                start_manual_cluster)
from harness.units import MIB
from harness.nvme_write_load import NvmeWriteLoad, raise_descriptor_limit

HOST_COUNT = 14
QUEUE_COUNT, QUEUE_DEPTH = (1, 64) if IS_CONTROL else (64, 1)
WRITE_DATA = os.urandom(MIB // 4)
VICTIM_REQUEST_SIZE = MIB // 8
WARM_UP_SECONDS = 8
LOAD_SECONDS = 45


def run_case(stack, directory):
    raise_descriptor_limit()
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory,
                             pool_size="512M",
                             journal_size="32M",
                             settings=STALL_TOLERANT_SETTINGS))
    handles = {kind: Attachment(cluster, cluster.create_volume(kind, "16M")).handle
               for kind in ("reader", "writer")}
    write_bytes(handles["reader"], os.urandom(16 * MIB))
    cluster.wait_for_checkpoint()
    load = NvmeWriteLoad(stack, cluster, HOST_COUNT, QUEUE_COUNT, QUEUE_DEPTH, WRITE_DATA)
    latencies, is_stopping = {kind: [] for kind in handles}, threading.Event()

    def repeat_request(kind):
        offset = 0
        while not is_stopping.wait(0.2):
            start_time = time.monotonic()
            if kind == "reader":
                handles[kind].pread(VICTIM_REQUEST_SIZE, offset)
            else:
                handles[kind].pwrite(WRITE_DATA[:VICTIM_REQUEST_SIZE], offset)
            latencies[kind].append(time.monotonic() - start_time)
            offset = (offset + 3 * VICTIM_REQUEST_SIZE) % (16 * MIB)

    cluster.run_dev("throttle", *SHELVES, "--rate", "3M")
    load.start_writes()
    time.sleep(WARM_UP_SECONDS)
    threads = [threading.Thread(target=repeat_request, args=(kind,)) for kind in handles]
    for thread in threads:
        thread.start()
    time.sleep(LOAD_SECONDS)
    is_stopping.set()
    statuses = list(load.statuses)
    cluster.run_dev("throttle", *SHELVES, "--rate", "0")
    for thread in threads:
        thread.join()
    if len(statuses) < 100 or any(statuses):
        raise SetupError(f"the neighbours completed {len(statuses)} writes with {set(statuses)}")
    summary = "; ".join(f"the {kind} completed {len(values)} requests, the longest in "
                        f"{max(values):.1f} s" for kind, values in latencies.items())
    return (max(map(max, latencies.values())) > PAUSE_LIMIT_SECONDS,
            f"{summary}; the neighbours completed {len(statuses)} writes")


if __name__ == "__main__":
    run_scenario(run_case)
