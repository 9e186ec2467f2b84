"""A fenced boot registers and reserves through the standby, and blocks the volume's writer.

Promise: a host that a mapping, claim or fence keeps from writing cannot register, reserve or
preempt.

Case: db1 writes a volume over iSCSI, and is then cut off. A replacement machine with db1's second
IQN and another address logs in to the owner, gets the volume after 10 s, and the pool fences the
first boot. The first machine returns and reaches the standby, which relays its REGISTER and RESERVE
without its identity. They succeed, and the replacement's reads and writes then fail.

--control sends the same commands to the owner, while the replacement is logged out.
"""

import time

from harness.iscsi_initiator import GOOD, REGISTER, RESERVATION_CONFLICT, RESERVE, create_iscsi_host
from harness.reproducer import IS_CONTROL, run_scenario, start_manual_cluster
from harness.units import SECTOR_SIZE
from harness.waiting import wait_until

EXCLUSIVE_ACCESS = 3
SECOND_IQN = "iqn.2027-01.test:db1-replacement"
DATA = b"d" * SECTOR_SIZE


def run_case(stack, directory):
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory, pool_size="512M", journal_size="32M"))
    cluster.create_volume("data")
    host = create_iscsi_host(cluster, "db1", "--iqn", SECOND_IQN)
    cluster.run("volume", "map", "data", "db1")
    lun = host.find_lun("data")
    original = host.log_in(0, source_host="127.0.1.1")
    assert original.write(lun, 0, DATA).status == GOOD
    original.close()
    replacement = host.log_in(0, source_host="127.0.2.1", iqn=SECOND_IQN)
    wait_until(lambda: replacement.write(lun, 0, DATA).status == GOOD, "it has the volume")
    fences = cluster.run_json("volume", "show", "data")["fences"]
    assert fences, "the first boot is not fenced"

    if IS_CONTROL:
        replacement.close()
    original = host.log_in(0 if IS_CONTROL else 1, source_host="127.0.1.1")
    if IS_CONTROL:
        assert original.write(lun, 0, DATA).status == RESERVATION_CONFLICT
    registration = original.change_reservation(lun, REGISTER, 0, 1)
    reservation = original.change_reservation(lun, RESERVE, 1, 0, EXCLUSIVE_ACCESS)
    if IS_CONTROL:
        original.close()
        time.sleep(0.5)
        replacement = host.log_in(0, source_host="127.0.2.1", iqn=SECOND_IQN)
    is_bug = GOOD in (registration.status, reservation.status)
    print(
        f"{'BUG' if is_bug else 'OK'}: with the fences {fences}, REGISTER got {registration}, "
        f"RESERVE got {reservation}, and the holder's write got {replacement.write(lun, 0, DATA)}"
    )
    return int(is_bug)


if __name__ == "__main__":
    run_scenario(run_case)
