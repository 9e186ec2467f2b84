"""Without any fault, a new write to a shared volume gets HARDWARE ERROR.

Promise: databases never see an error.

Case: two hosts alternately write one sector, each with its own constant value. Every write starts
after the previous one has completed. db1 alternates between two sessions with the owner, as
dm-multipath does. A session acknowledges a status only in its next PDU, so the pool takes the write
on the other session for a retry.

--control uses one of the sessions.
"""

import collections

from harness.iscsi_initiator import GOOD, create_iscsi_host
from harness.reproducer import IS_CONTROL, run_scenario, start_manual_cluster
from harness.units import SECTOR_SIZE

WRITE_COUNT = 200


def run_case(stack, directory):
    cluster = stack.enter_context(
        start_manual_cluster(directory=directory, pool_size="512M", journal_size="32M"))
    cluster.create_volume("data", options=["--shared"])
    first_host, second_host = create_iscsi_host(cluster, "db1"), create_iscsi_host(cluster, "db2")
    for host in (first_host, second_host):
        cluster.run("volume", "map", "data", host.name, "--allow-duplicate-writes")
        lun = host.find_lun("data")
    sessions = [first_host.log_in(0, isid=isid) for isid in (1, 3)]
    other_session = second_host.log_in(0)
    error_counts = collections.Counter()
    for index in range(WRITE_COUNT):
        response = sessions[0 if IS_CONTROL else index % 2].write(lun, 0, b"A" * SECTOR_SIZE)
        if response.status != GOOD and not response.is_retryable():
            error_counts[repr(response)] += 1
        assert other_session.write(lun, 0, b"B" * SECTOR_SIZE).status == GOOD
    print(f"{'BUG' if error_counts else 'OK'}: {WRITE_COUNT} writes of db1 had the final errors "
          f"{dict(error_counts)}")
    return int(bool(error_counts))


if __name__ == "__main__":
    run_scenario(run_case)
