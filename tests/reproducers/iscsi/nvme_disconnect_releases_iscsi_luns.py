"""An NVMe disconnect ends the LUN protection of the same host's iSCSI sessions.

Promise: the LUN of a read-write mapping that ends under a logged-in host is not reissued until the
host logs out of both portals.

Case, without any fault: host db1 has an NQN and an IQN, and changes from NVMe to iSCSI. It logs in
to both portals, and then runs 'nvme disconnect'. Later it loses the volume 'former' at LUN 0. 254
snapshots are mapped and unmapped, and then 'successor' is mapped. It gets LUN 0, and the write that
the host sends to its stale device lands in 'successor'.

--control leaves the NVMe connection and its disconnect out.
"""

import time

from harness.iscsi_initiator import GOOD, create_iscsi_host
from harness.nvme_initiator import wait_for_path
from harness.reproducer import IS_CONTROL, run_scenario, start_manual_cluster
from harness.units import SECTOR_SIZE

HOST_NQN = "nqn.2027-01.test:db1"
STALE_DATA = b"s" * SECTOR_SIZE


def run_case(stack, directory):
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory, pool_size="512M", journal_size="32M"))
    host = create_iscsi_host(cluster, "db1", "--nqn", HOST_NQN, "--allow-nqn-alone")
    for name in ("former", "successor", "source"):
        cluster.create_volume(name)
    cluster.run("snapshot", "create", "source@nightly")
    cluster.run("volume", "map", "former", "db1")
    former_lun = host.find_lun("former")
    subsystem = cluster.run_json("nvme", "list")["subsystems"][0]
    nvme_paths = [
        wait_for_path(address, subsystem["nqn"], HOST_NQN)
        for address in ([] if IS_CONTROL else subsystem["addresses"])
    ]
    sessions = [host.log_in(0), host.log_in(1)]
    assert sessions[0].write(former_lun, 0, b"f" * SECTOR_SIZE).status == GOOD
    time.sleep(1)
    for path in nvme_paths:
        path.disconnect()
    time.sleep(2)

    cluster.run("volume", "unmap", "former", "db1")
    for _ in range(254):
        cluster.run("volume", "map", "source@nightly", "db1")
        cluster.run("volume", "unmap", "source@nightly", "db1")
    cluster.run("volume", "map", "successor", "db1")
    successor_lun = host.find_lun("successor")
    assert not any(session.is_closed for session in sessions), "a session has ended"
    response = sessions[0].write(former_lun, 0, STALE_DATA)
    content = sessions[0].read(successor_lun, 0)
    assert content.status == GOOD, content
    is_bug = content.data == STALE_DATA
    print(
        f"{'BUG' if is_bug else 'OK'}: 'former' had LUN {former_lun} and 'successor' got LUN "
        f"{successor_lun}; the stale write got {response}; 'successor' starts with "
        f"{content.data[:4]!r}"
    )
    return int(is_bug)


if __name__ == "__main__":
    run_scenario(run_case)
