# Known issue: shows in every run.
"""One host's large iSCSI writes to a limited volume stall the writes of another host and volume.

Trigger, without any fault: a backup host keeps 128 writes of 1 MiB outstanding on a volume with a
limit of 3 MiB/s.
Effect: each write of 512 KiB of a database host, on a volume without a limit, gets BUSY for over 20
s. Only the writes that fit into the immediate data succeed meanwhile.
Cause: the lease that bounds a session to 8 MiB ends when a write's data has arrived
(WriteTransfers::handle_data_out, src/frontend/iscsi/write_transfers.cc). The task then keeps the
data until its last part is written (src/frontend/scsi/block_commands.cc), as a transfer that no
limit of the session covers (Task::charge_memory, src/frontend/scsi/task.cc). One session thus fills
120 MiB, and beyond 96 MiB every session's write that needs an R2T is refused
(can_hold_partial_transfer, src/frontend/memory_budget.h).
--control has the backup host send writes of 256 KiB, with the same limit and depth.
"""

import concurrent.futures
import os
import threading
import time

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.iscsi_initiator import GOOD, TEST_UNIT_READY, create_iscsi_host, make_block_cdb
from harness.reproducer import (IS_CONTROL, PAUSE_LIMIT_SECONDS, SetupError, run_scenario,
                                start_manual_cluster)
from harness.units import MIB, SECTOR_SIZE

QUEUE_DEPTH = 128
BACKUP_DATA = os.urandom(MIB // 4 if IS_CONTROL else MIB)
DATABASE_DATA = os.urandom(MIB // 2)
LOAD_SECONDS = 45
TASK_SET_FULL = 0x28


def run_case(stack, directory):
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory,
                             pool_size="512M",
                             journal_size="64M",
                             settings=STALL_TOLERANT_SETTINGS))
    sessions = {}
    for name in ("database", "backup"):
        host = create_iscsi_host(cluster, name)
        cluster.run("volume", "map", cluster.create_volume(name, "128M"), name)
        lun = host.find_lun(name)
        sessions[name] = host.log_in(0)
        sessions[name].execute(lun, TEST_UNIT_READY)
    cluster.run("volume", "limit", "backup", "--bandwidth", "3M")

    def send_backup_writes():
        sector_count = len(BACKUP_DATA) // SECTOR_SIZE
        indexes, free_indexes = {}, list(range(QUEUE_DEPTH))
        while not sessions["backup"].is_closed:
            for index in free_indexes:
                cdb = make_block_cdb(0x8A, index * sector_count, sector_count)
                indexes[sessions["backup"].submit(lun, cdb, BACKUP_DATA)] = index
            done, _ = concurrent.futures.wait(indexes, return_when="FIRST_COMPLETED")
            free_indexes = [indexes.pop(future) for future in done]
            time.sleep(0.1)

    threading.Thread(target=send_backup_writes, daemon=True).start()
    latencies, refusal_count = [], 0
    end_time = time.monotonic() + LOAD_SECONDS
    while (start_time := time.monotonic()) < end_time:
        while time.monotonic() < end_time + PAUSE_LIMIT_SECONDS + 1:
            response = sessions["database"].write(lun, 0, DATABASE_DATA, timeout=90)
            if response.status == GOOD:
                break
            if not response.is_retryable() and response.status != TASK_SET_FULL:
                raise SetupError(f"a write of the database failed with {response}")
            refusal_count += 1
            time.sleep(0.02)
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.1)
    return (max(latencies) > PAUSE_LIMIT_SECONDS,
            f"the longest of {len(latencies)} database writes took {max(latencies):.1f} s, and "
            f"{refusal_count} attempts were refused; the backup host's session is "
            f"{'closed' if sessions['backup'].is_closed else 'open'}")


if __name__ == "__main__":
    run_scenario(run_case)
