"""The login of a deleted host, or one that a restart has ended, blocks moves without a bound.

Promise: the volumes of an iSCSI host can move once it has logged out.

Case: db1 is deleted while it is logged in to both controllers. A new host gets its name, logs in to
the owner, and logs out. `volume move` of its volume waits for its path.

--partner-restart keeps the host. The partner restarts, and the host logs out of its only session.
That move goes on waiting, because the host may be reconnecting to the partner.
--control logs the first sessions out before the deletion or restart.
"""

import sys
import time

from harness.iscsi_initiator import GOOD, create_iscsi_host
from harness.reproducer import IS_CONTROL, run_scenario, start_manual_cluster

OBSERVATION_SECONDS = 20


def run_case(stack, directory):
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory, pool_size="512M", journal_size="32M"))
    cluster.create_volume("data", size="4M")
    host = create_iscsi_host(cluster, "db1")
    cluster.run("volume", "map", "data", "db1")
    lun = host.find_lun("data")
    sessions = [host.log_in(0), host.log_in(1)]
    assert sessions[0].read(lun, 0).status == GOOD
    time.sleep(2)
    if IS_CONTROL:
        for session in sessions:
            session.log_out()
        time.sleep(2)
    if "--partner-restart" in sys.argv:
        cluster.run_dev("kill", "pair0-b")
        cluster.run_dev("start", "pair0-b")
        cluster.wait_for_pool(takeover_possible=True)
    else:
        cluster.run("host", "delete", "db1")
        (cluster.directory / "db1.toml").unlink()
        host = create_iscsi_host(cluster, "db1")
        cluster.run("volume", "map", "data", "db1")
        lun = host.find_lun("data")
    session = host.log_in(0)
    assert session.read(lun, 0).status == GOOD
    time.sleep(1)
    session.log_out()

    cluster.run("volume", "move", "data", "--to", "pair0-b-pool0", "--no-wait")
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        time.sleep(1)
        if cluster.run_json("volume", "show", "data")["pool"] == "pair0-b-pool0":
            print("OK: the volume has moved")
            return 0
    print(f"BUG: {OBSERVATION_SECONDS} s after the logout: {cluster.run('move', 'list').stdout}")
    return 1


if __name__ == "__main__":
    run_scenario(run_case)
