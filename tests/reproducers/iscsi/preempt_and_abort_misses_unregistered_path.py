"""PREEMPT AND ABORT does not abort a write that waits for its data on another path.

Promise: all paths of one IQN share its access, and once a preemption has completed, no excluded
write applies, including one that was waiting for its data.

Case: db1 registers on both paths and reserves a shared volume (write exclusive, registrants only).
It logs out of the owner and in again, which gives the session another ISID, as with open-iscsi,
and keeps writing with the access of its IQN. One write waits for its data. db2 fences db1 with
PREEMPT AND ABORT, writes the same sector and releases the reservation. db1's data then arrives, and
overwrites db2's write.

--plain-preempt keeps the ISID and sends PREEMPT, for which the pool and the NVMe target do abort
the excluded writes. --control keeps the ISID and sends PREEMPT AND ABORT.
"""

import sys

from harness.iscsi_initiator import (GOOD, PREEMPT, PREEMPT_AND_ABORT, REGISTER, RELEASE,
                                     RESERVATION_CONFLICT, RESERVE, create_iscsi_host,
                                     make_block_cdb)
from harness.reproducer import IS_CONTROL, run_scenario, start_manual_cluster
from harness.units import SECTOR_SIZE
from harness.waiting import wait_until

RESERVATION_TYPE = 5


def run_case(stack, directory):
    is_plain = "--plain-preempt" in sys.argv and not IS_CONTROL
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory, pool_size="512M", journal_size="32M"))
    cluster.create_volume("data", options=["--shared"])
    loser, winner = create_iscsi_host(cluster, "db1"), create_iscsi_host(cluster, "db2")
    for host in (loser, winner):
        cluster.run("volume", "map", "data", host.name, "--allow-duplicate-writes")
        lun = host.find_lun("data")
    loser_session, winner_session = loser.log_in(0), winner.log_in(0)
    for session, key in [(loser_session, 1), (loser.log_in(1), 1), (winner_session, 2)]:
        assert session.change_reservation(lun, REGISTER, 0, key).status == GOOD
    assert loser_session.change_reservation(lun, RESERVE, 1, 0, RESERVATION_TYPE).status == GOOD
    loser_session.log_out()
    loser_session = loser.log_in(0, isid=None if IS_CONTROL or is_plain else 3, first_burst_size=0)
    assert loser_session.write(lun, 0, b"0" * SECTOR_SIZE).status == GOOD

    loser_session.answers_r2ts = False
    late_write = loser_session.submit(lun, make_block_cdb(0x8A, 0, 1), b"1" * SECTOR_SIZE)
    [r2t] = wait_until(lambda: loser_session.withheld_r2ts, "the target requests the data")
    loser_session.answers_r2ts = True
    response = winner_session.change_reservation(
        lun, PREEMPT if is_plain else PREEMPT_AND_ABORT, 2, 1, RESERVATION_TYPE
    )
    assert response.status == GOOD, response
    assert loser_session.write(lun, 8, b"1" * SECTOR_SIZE).status == RESERVATION_CONFLICT
    assert winner_session.write(lun, 0, b"2" * SECTOR_SIZE).status == GOOD
    assert winner_session.change_reservation(lun, RELEASE, 2, 0, RESERVATION_TYPE).status == GOOD

    loser_session.answer_r2t(r2t)
    response = late_write.result(30)
    content = winner_session.read(lun, 0).data
    is_bug = content != b"2" * SECTOR_SIZE
    print(
        f"{'BUG' if is_bug else 'OK'}: the write from before the preemption got {response}, and "
        f"the sector has {content[:4]!r}; expected b'2222'"
    )
    return int(is_bug)


if __name__ == "__main__":
    run_scenario(run_case)
