"""Large reads of a limited volume stall other volumes, and never complete.

Promise: a volume limit delays only that volume, a neighbour's large requests do not stall a
database, and READ accepts 4 MiB.

Case, without any fault: a backup host keeps 48 reads of 4 MiB outstanding on a volume with a limit
of 20 MiB/s. Their buffers count as transfers, which no limit per connection covers, and fill the
general share. The writes of 128 KiB of another host to another volume then wait for 3 s, until the
target closes the backup host's session. That host logs in again and resends, so the stall repeats,
and none of its reads ever completes.

--control has the backup host send reads of 256 KiB, with the same limit.
"""

import collections
import concurrent.futures
import threading
import time

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.iscsi_initiator import GOOD, TEST_UNIT_READY, create_iscsi_host, make_block_cdb
from harness.reproducer import IS_CONTROL, run_scenario, start_manual_cluster
from harness.units import SECTOR_SIZE

QUEUE_DEPTH = 48
LOAD_SECONDS = 25
MAX_LATENCY_SECONDS = 2


def run_case(stack, directory):
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory, pool_size="512M", journal_size="32M",
                             settings=STALL_TOLERANT_SETTINGS))
    database, backup = create_iscsi_host(cluster, "database"), create_iscsi_host(cluster, "backup")
    for host in (database, backup):
        cluster.create_volume(host.name)
        cluster.run("volume", "map", host.name, host.name)
        lun = host.find_lun(host.name)
    cluster.run("volume", "limit", "backup", "--bandwidth", "20M")
    read_size = 256 << 10 if IS_CONTROL else 4 << 20
    counts = collections.Counter()

    def send_reads():
        cdb = make_block_cdb(0x88, 0, read_size // SECTOR_SIZE)
        while True:
            session = backup.log_in(0)
            session.execute(lun, TEST_UNIT_READY)
            pending = set()
            while not session.is_closed:
                pending |= {
                    session.submit(lun, cdb, read_size=read_size)
                    for _ in range(QUEUE_DEPTH - len(pending))
                }
                done, pending = concurrent.futures.wait(pending, return_when="FIRST_COMPLETED")
                counts["completed"] += sum(not future.exception() for future in done)
            counts["closed"] += 1
            time.sleep(2)

    threading.Thread(target=send_reads, daemon=True).start()
    session = database.log_in(0)
    latencies = []
    end_time = time.monotonic() + LOAD_SECONDS
    while (start_time := time.monotonic()) < end_time:
        assert session.write(lun, 0, b"d" * (128 << 10)).status == GOOD
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.02)
    stall_count = sum(latency > MAX_LATENCY_SECONDS for latency in latencies)
    is_bug = counts["closed"] > 0 or stall_count > 1
    print(
        f"{'BUG' if is_bug else 'OK'}: {stall_count} database writes took over "
        f"{MAX_LATENCY_SECONDS} s (the longest {max(latencies):.2f} s); the backup host completed "
        f"{counts['completed']} reads, and lost its session {counts['closed']} times"
    )
    return int(is_bug)


if __name__ == "__main__":
    run_scenario(run_case)
