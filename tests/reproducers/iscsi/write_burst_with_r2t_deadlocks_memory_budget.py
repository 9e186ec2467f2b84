"""Writes that need an R2T deadlock the memory budget, and healthy hosts are evicted.

Promise: after a takeover, hundreds of hosts resend their writes at once, and requests stall for at
most 15 s.

Case: HOST_COUNT iSCSI hosts negotiate FirstBurstLength=65536, which is the default of RFC 7143 and
of Windows. The owner crashes, and each host sends its QUEUE_DEPTH outstanding writes of 256 KiB to
the survivor, within the window that it has granted. The immediate data of those commands fills the
general share beyond the threshold below which a Data-Out PDU may be received, so no write can
complete. After 3 s the survivor closes most sessions. Their hosts log in again after 2 s and
resend, and the cycle repeats.

It measures the longest time in which one host with outstanding writes got no completion.
--control negotiates FirstBurstLength=262144, so that no write needs an R2T.
"""

import collections
import concurrent.futures
import os
import threading
import time

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.iscsi_initiator import GOOD, TEST_UNIT_READY, create_iscsi_host, make_block_cdb
from harness.reproducer import IS_CONTROL, run_scenario, start_manual_cluster
from harness.units import SECTOR_SIZE
from harness.waiting import wait_until

HOST_COUNT = int(os.environ.get("HOST_COUNT", 200))
QUEUE_DEPTH = int(os.environ.get("QUEUE_DEPTH", 64))
WRITE_SIZE = 256 << 10
LOAD_SECONDS = 35
RELOGIN_DELAY_SECONDS = 2
MAX_PAUSE_SECONDS = 15


def run_case(stack, directory):
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory, pool_size="1G", journal_size="256M",
                             settings=STALL_TOLERANT_SETTINGS))
    first_burst_size = WRITE_SIZE if IS_CONTROL else 65536
    data = os.urandom(WRITE_SIZE)
    cdb = make_block_cdb(0x8A, 0, WRITE_SIZE // SECTOR_SIZE)

    def create_host(index):
        host = create_iscsi_host(cluster, f"host{index}")
        cluster.create_volume(f"volume{index}", size="1M")
        cluster.run("volume", "map", f"volume{index}", host.name)
        lun = host.find_lun(f"volume{index}")
        host.log_in(0)
        return host, lun, host.log_in(1, first_burst_size=first_burst_size)

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        hosts = list(executor.map(create_host, range(HOST_COUNT)))
    cluster.run_dev("kill", "pair0-a")
    for _, lun, session in hosts:
        wait_until(
            lambda: session.execute(lun, TEST_UNIT_READY).status == GOOD, "the path is ready"
        )

    start_time = time.monotonic()
    end_time = start_time + LOAD_SECONDS
    completion_times = collections.defaultdict(list)
    closed_sessions = []

    def send_writes(host, lun, session):
        def record_completion(future):
            if not future.exception() and future.result().status == GOOD:
                completion_times[host.name].append(time.monotonic())

        while (remaining_count := QUEUE_DEPTH - len(completion_times[host.name])) > 0:
            futures = [session.submit(lun, cdb, data) for _ in range(remaining_count)]
            for future in futures:
                future.add_done_callback(record_completion)
            concurrent.futures.wait(futures)
            if session.is_closed:
                closed_sessions.append(host.name)
                time.sleep(RELOGIN_DELAY_SECONDS)
                session = host.log_in(1, first_burst_size=first_burst_size)
                concurrent.futures.wait([session.submit(lun, TEST_UNIT_READY)])

    threads = [threading.Thread(target=send_writes, args=entry, daemon=True) for entry in hosts]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join(max(0, end_time - time.monotonic()))

    def compute_longest_pause(host):
        times = [start_time, *completion_times[host.name]]
        if len(times) <= QUEUE_DEPTH:
            times.append(time.monotonic())
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    pauses = [compute_longest_pause(host) for host, _, _ in hosts]
    stalled_count = sum(pause > MAX_PAUSE_SECONDS for pause in pauses)
    is_bug = bool(closed_sessions)  # The pauses also depend on the machine's load.
    print(
        f"{'BUG' if is_bug else 'OK'}: the survivor closed {len(closed_sessions)} sessions of "
        f"responsive hosts; {stalled_count} of {HOST_COUNT} hosts had no completion for over "
        f"{MAX_PAUSE_SECONDS} s; the longest pause was {max(pauses):.1f} s"
    )
    return int(is_bug)


if __name__ == "__main__":
    run_scenario(run_case)
