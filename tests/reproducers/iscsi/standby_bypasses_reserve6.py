"""Another host's session on the standby takes a volume from the holder of a RESERVE(6).

Promise: RESERVE(6) excludes other iSCSI sessions, until the session's end, a reset or a takeover.

Case, without any fault: db1 holds a RESERVE(6). db2 sends REGISTER and an exclusive persistent
RESERVE to the standby, which relays both although the owner's port would refuse them. db1's writes
then fail, db1 cannot release its RESERVE(6), and that still excludes db2, so no host can write.

--control sends db2's commands to the owner.
"""

from harness.iscsi_initiator import GOOD, REGISTER, RESERVE, create_iscsi_host
from harness.reproducer import IS_CONTROL, run_scenario, start_manual_cluster
from harness.units import SECTOR_SIZE

RESERVE_6, RELEASE_6 = bytes([0x16, 0, 0, 0, 0, 0]), bytes([0x17, 0, 0, 0, 0, 0])
EXCLUSIVE_ACCESS = 3
DATA = b"d" * SECTOR_SIZE


def run_case(stack, directory):
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory, pool_size="512M", journal_size="32M"))
    cluster.create_volume("data", options=["--shared"])
    holder, other = create_iscsi_host(cluster, "db1"), create_iscsi_host(cluster, "db2")
    for host in (holder, other):
        cluster.run("volume", "map", "data", host.name, "--allow-duplicate-writes")
        lun = host.find_lun("data")
    holder_session, other_sessions = holder.log_in(0), [other.log_in(0), other.log_in(1)]
    assert holder_session.execute(lun, RESERVE_6).status == GOOD
    sender = other_sessions[0 if IS_CONTROL else 1]
    registration = sender.change_reservation(lun, REGISTER, 0, 2)
    reservation = sender.change_reservation(lun, RESERVE, 2, 0, EXCLUSIVE_ACCESS)
    write = holder_session.write(lun, 0, DATA)
    is_bug = registration.status == GOOD or write.status != GOOD
    print(
        f"{'BUG' if is_bug else 'OK'}: db2's REGISTER got {registration.status:#x} and its "
        f"RESERVE {reservation.status:#x}; db1's write got {write.status:#x}, db2's write "
        f"{other_sessions[0].write(lun, 0, DATA).status:#x}, and db1's RELEASE(6) "
        f"{holder_session.execute(lun, RELEASE_6).status:#x} (0x18 is RESERVATION CONFLICT)"
    )
    return int(is_bug)


if __name__ == "__main__":
    run_scenario(run_case)
