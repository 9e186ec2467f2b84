# Extended: it waits fixed times around the fault.
"""After a takeover, a host that has unlocked a sector gets an error when it locks it again.

Promise: hosts see the failure of a controller as a pause, never as an error.

Trigger: an NVMe host locks a sector with Compare and Write, and gets success. The owner crashes
before the host's next command. On the partner, the host reads the lock, unlocks it and reads it
again, all with success. Later it locks the free sector. No status is lost, and nothing is retried.

Effect: the lock waits 5 s, as do the host's later writes of the volume, and fails with Internal
Error. Over iSCSI, it fails with HARDWARE ERROR.

Cause: ComparisonHistory::record_write() (src/pool/state/comparison_history.cc) keeps the first
lock's entry as superseded, without an expiry. RetryGuard takes the equal command for its retry.

--planned uses `pairstore takeover` instead of the crash. With --silent, the host sends the former
  owner no further command.
--iscsi uses an iSCSI host, whose connection ends right after the status.
--late waits 60 s before the second lock.
--control leaves the fault out.
"""

import sys
import time

from harness.cluster import WATCHDOGS
from harness.iscsi_initiator import GOOD, create_iscsi_host, make_block_cdb
from harness.nvme_initiator import (COMPARE, FUSED_FIRST, FUSED_SECOND, WRITE, NvmeInitiator,
                                    get_namespace_id)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.waiting import wait_until

FREE, LOCKED = bytes(512), b"L" * 512
COMPARE_AND_WRITE = make_block_cdb(0x89, 0, 1)
IDLE_SECONDS = 60 if "--late" in sys.argv else 1


def run_nvme_host(cluster):
    """Return the error of the second lock, or an empty string."""
    host = NvmeInitiator(cluster, "db1", "data")
    namespace_id = get_namespace_id(cluster, "data")
    path, partner_path = host.connect_path("pair0-a"), host.connect_path("pair0-b")

    def swap_sector(expected_data, new_data):
        command_ids = [path.submit_block_command(COMPARE, namespace_id, expected_data, FUSED_FIRST),
                       path.submit_block_command(WRITE, namespace_id, new_data, FUSED_SECOND)]
        statuses = [path.wait_for_response(command_id).status for command_id in command_ids]
        return f"statuses {[hex(status) for status in statuses]}" if any(statuses) else ""

    assert not swap_sector(FREE, LOCKED)
    if not IS_CONTROL:
        time.sleep(1)
        if "--planned" in sys.argv:
            cluster.run("takeover", "pair0-a", "--ignore-host-paths")
        else:
            cluster.run_dev("kill", WATCHDOGS[0], "pair0-a")
        cluster.wait_for_pools(state="online", current_owner="pair0-b")
        if "--planned" in sys.argv and "--silent" not in sys.argv:
            path.list_namespace_ids()  # It stands for a keep-alive to the former owner.
        path = partner_path
    wait_until(lambda: path.read_sector(namespace_id).data == LOCKED, "the path can read")
    wait_until(lambda: not swap_sector(LOCKED, FREE), "the host has unlocked the sector")
    time.sleep(IDLE_SECONDS)
    assert path.read_sector(namespace_id).data == FREE
    return swap_sector(FREE, LOCKED)


def run_iscsi_host(cluster):
    """Return the error of the second lock, or an empty string."""
    host = create_iscsi_host(cluster, "db1")
    cluster.run("volume", "map", "data", "db1")
    lun = host.find_lun("data")
    session = host.log_in(0)
    assert session.execute(lun, COMPARE_AND_WRITE, FREE + LOCKED).status == GOOD
    if not IS_CONTROL:
        session.close()
        session = host.log_in(0)
    assert session.execute(lun, COMPARE_AND_WRITE, LOCKED + FREE).status == GOOD
    time.sleep(IDLE_SECONDS)
    assert session.read(lun, 0).data == FREE
    response = session.execute(lun, COMPARE_AND_WRITE, FREE + LOCKED)
    return "" if response.status == GOOD else repr(response)


def run_case():
    with start_manual_cluster() as cluster:
        cluster.create_volume("data", "4M")
        error = (run_iscsi_host if "--iscsi" in sys.argv else run_nvme_host)(cluster)
        return bool(error), f"the second lock of the free sector got {error or 'success'}"


if __name__ == "__main__":
    run_script(run_case)
