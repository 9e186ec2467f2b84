# Known issue: shows in every run.
"""One iSCSI host that logs out of the owner's portal for 4 s moves the pool of all hosts.

Trigger, without any fault: a host that has been logged in for over 15 s logs out of the owner's
portal in order, and logs in again 4 s later. A shutdown that logs out of the two portals one after
the other has the same effect, and so have the overlapping logouts of many hosts.
Effect: the pool is handed to the partner within about a second, while another host uses the owner.
Cause: PathTable::record_disconnect (src/frontend/path_table.cc) clears is_direct without setting
change_time, and rebuild_clients() then sees no change. find_stalled_host() measures the 15 s from
the host's last earlier change, which is its login.
--control has the host close that connection without a logout, for the same 4 s.
"""

import time

from harness.iscsi_initiator import GOOD, create_iscsi_host
from harness.reproducer import IS_CONTROL, run_scenario, start_manual_cluster
from harness.units import SECTOR_SIZE

LOGIN_AGE_SECONDS = 17
ABSENCE_SECONDS = 4


def run_case(stack, directory):
    cluster = stack.enter_context(start_manual_cluster(directory=directory))
    hosts, sessions = [create_iscsi_host(cluster, name) for name in ("database", "other")], []
    for host in hosts:
        cluster.run("volume", "map", cluster.create_volume(host.name), host.name)
        lun = host.find_lun(host.name)
        sessions.append([host.log_in(index) for index in range(2)])
        assert sessions[-1][0].write(lun, 0, b"x" * SECTOR_SIZE).status == GOOD
    time.sleep(LOGIN_AGE_SECONDS)
    first_epoch = cluster.get_pool()["epoch"]
    owner_session = sessions[1][0]
    owner_session.close() if IS_CONTROL else owner_session.log_out()
    start_time = time.monotonic()
    while time.monotonic() < start_time + ABSENCE_SECONDS:
        if cluster.get_pool()["epoch"] != first_epoch and "reaches only" in cluster.read_log(
                "pair0-a"):
            return True, f"the pool moved {time.monotonic() - start_time:.1f} s after the logout"
        time.sleep(0.1)
    return False, f"the pool stayed for {ABSENCE_SECONDS} s"


if __name__ == "__main__":
    run_scenario(run_case)
