# Extended: it depends on real time.
"""The cutover takes a slow SCSI scan for multipathd's checks, and leaves the host without a path.

Trigger: an iSCSI host is so busy that the commands of its kernel's scan of the new LUN are over
0.5 s apart. The scan sends TEST UNIT READY before its first READ CAPACITY. No fault is needed.

Effect: the volume switches before the host has a block device for the new path, so its I/O waits
until the scan, udev and multipathd have finished. This script replays such a scan. An overloaded
Linux 6.12 guest got its cutover 9 s before `Attached SCSI disk`, and paused for 101 s. The cutover
follows 15 s after the scan here, and at once if the host's sessions are over 60 s old.

--control sends the same commands without delays.
"""

import time

from harness.iscsi_initiator import GOOD, TEST_UNIT_READY, create_iscsi_host
from harness.moves import wait_for_awaited_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.waiting import poll_until

INQUIRY = bytes([0x12, 0, 0, 0, 36, 0])
READ_CAPACITY = b"\x25" + bytes(9)
COMMAND_INTERVAL_SECONDS = 0 if IS_CONTROL else 0.7


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pair_count=2)
    host = create_iscsi_host(cluster, "db1")
    for name, controller in (("data", "pair0-a"), ("resident", "pair1-a")):
        cluster.run("volume", "map", cluster.create_volume(name, "4M", controller), "db1")
    lun = host.find_lun("data")
    source_session = host.log_in(0)
    assert source_session.write(lun, 0, bytes(512)).status == GOOD
    resident_lun = host.find_lun("resident")  # It also selects the destination's portals.
    sessions = [host.log_in(0), host.log_in(1)]
    for _ in range(4):  # multipathd checks the paths that it has.
        for session in sessions:
            session.execute(resident_lun, TEST_UNIT_READY)
        time.sleep(1)

    cluster.run("volume", "move", "data", "--to", "pair1-a-pool0", "--no-wait")
    wait_for_awaited_host(cluster, "db1")
    new_lun = resident_lun + 1
    assert sessions[1].execute(new_lun, INQUIRY, read_size=36).status == GOOD
    for cdb, read_size in ((INQUIRY, 36), (TEST_UNIT_READY, 0), (TEST_UNIT_READY, 0),
                           (READ_CAPACITY, 8)):
        response = sessions[0].execute(new_lun, cdb, read_size=read_size)
        assert response.status == GOOD or cdb == TEST_UNIT_READY, response
        time.sleep(COMMAND_INTERVAL_SECONDS)

    start_time = time.monotonic()
    if poll_until(lambda: source_session.write(lun, 0, bytes(512)).status != GOOD, 20):
        return True, (f"the source stopped serving {time.monotonic() - start_time:.1f} s after the "
                      "scan, although no new path has been checked")
    return False, "the move still waits for the host's checks"


if __name__ == "__main__":
    run_scenario(run_case)
