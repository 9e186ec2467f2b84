"""After a planned takeover, a new COMPARE AND WRITE gets HARDWARE ERROR in place of MISCOMPARE.

Promise: hosts see a takeover as a pause, never as an error.

Case: db1 takes a lock with a COMPARE AND WRITE, and gets and acknowledges GOOD. db2 takes the lock
over. After a planned takeover, in which no command was outstanding, db1 tries to take the lock
again. Every attempt gets HARDWARE ERROR for as long as db2 holds it.

--control leaves the takeover out.
--lost-connection closes db1's connection before it acknowledges GOOD, instead of the takeover.
"""

import struct
import sys

from harness.iscsi_initiator import GOOD, create_iscsi_host
from harness.reproducer import IS_CONTROL, run_scenario, start_manual_cluster
from harness.units import SECTOR_SIZE
from harness.waiting import wait_until

COMPARE_AND_WRITE_CDB = struct.pack(">BBQ3xBH", 0x89, 0, 0, 1, 0)
MISCOMPARE = 0xE


def swap_sector(session, lun, expected_value, new_value):
    data = expected_value * SECTOR_SIZE + new_value * SECTOR_SIZE
    return session.execute(lun, COMPARE_AND_WRITE_CDB, data)


def run_case(stack, directory):
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory, pool_size="512M", journal_size="32M"))
    cluster.create_volume("data", options=["--shared"])
    first_host, second_host = create_iscsi_host(cluster, "db1"), create_iscsi_host(cluster, "db2")
    for host in (first_host, second_host):
        cluster.run("volume", "map", "data", host.name, "--allow-duplicate-writes")
        lun = host.find_lun("data")
    sessions = [first_host.log_in(0), first_host.log_in(1)]
    assert swap_sector(sessions[0], lun, b"\0", b"1").status == GOOD
    if "--lost-connection" in sys.argv and not IS_CONTROL:
        sessions[0].close()
        sessions[0] = first_host.log_in(0)
    # On the same session, its ExpStatSN acknowledges that status.
    assert sessions[0].read(lun, 0).status == GOOD
    assert swap_sector(second_host.log_in(0), lun, b"1", b"2").status == GOOD
    has_takeover = not IS_CONTROL and "--lost-connection" not in sys.argv
    if has_takeover:
        cluster.run("takeover", "pair0-a", "--ignore-host-paths")
    session = sessions[1 if has_takeover else 0]
    wait_until(lambda: session.read(lun, 0).status == GOOD, "the session can read")
    responses = [swap_sector(session, lun, b"\0", b"1") for _ in range(3)]
    is_bug = any(response.sense >> 16 != MISCOMPARE for response in responses)
    print(f"{'BUG' if is_bug else 'OK'}: the attempts got {responses}")
    return int(is_bug)


if __name__ == "__main__":
    run_scenario(run_case)
