"""A host's new boot can neither register nor write an unshared volume with a reservation.

Promise: a host's new boot takes the claim of its dead one, and a registered initiator can preempt
a reservation.

Case: db1 writes and reserves an unshared volume, and its machine dies. The replacement has another
address and IQN. Its REGISTER gets RESERVATION CONFLICT because the dead boot has the claim. Only a
write takes the claim, and the write gets RESERVATION CONFLICT because the IQN is not registered.

--same-iqn changes only the address. REGISTER then fails until the host has written, but cluster
software registers before it writes.
--control keeps the address.
"""

import sys
import time

from harness.iscsi_initiator import (GOOD, PREEMPT_AND_ABORT, REGISTER_AND_IGNORE, RESERVE,
                                     create_iscsi_host)
from harness.reproducer import IS_CONTROL, run_scenario, start_manual_cluster
from harness.units import SECTOR_SIZE

REGISTRANTS_ONLY = 5
FORMER_KEY, NEW_KEY = 1, 2
OBSERVATION_SECONDS = 25
DATA = b"d" * SECTOR_SIZE


def run_case(stack, directory):
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory, pool_size="512M", journal_size="32M"))
    cluster.create_volume("data")
    host = create_iscsi_host(cluster, "db1")
    cluster.run("volume", "map", "data", "db1")
    lun = host.find_lun("data")
    session = host.log_in(0, source_host="127.0.0.2")
    assert session.change_reservation(lun, REGISTER_AND_IGNORE, 0, FORMER_KEY).status == GOOD
    assert session.change_reservation(lun, RESERVE, FORMER_KEY, 0, REGISTRANTS_ONLY).status == GOOD
    assert session.write(lun, 0, DATA).status == GOOD
    session.close()
    if "--same-iqn" not in sys.argv:
        host.iqn += "-replacement"
        cluster.run("host", "set-iqn", "db1", "--iqn", host.iqn)

    session = host.log_in(0, isid=7, source_host="127.0.0.2" if IS_CONTROL else "127.0.0.3")
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        registration = session.change_reservation(lun, REGISTER_AND_IGNORE, 0, NEW_KEY)
        if registration.status == GOOD:
            session.change_reservation(
                lun, PREEMPT_AND_ABORT, NEW_KEY, FORMER_KEY, REGISTRANTS_ONLY
            )
            if session.write(lun, 0, DATA).status == GOOD:
                print("OK: the new boot has registered and written")
                return 0
        time.sleep(1)
    print(
        f"BUG: after {OBSERVATION_SECONDS} s, REGISTER gets {registration}, and a write gets "
        f"{session.write(lun, 0, DATA)}"
    )
    return 1


if __name__ == "__main__":
    run_scenario(run_case)
