"""Only a host with write access affects other hosts' commands.

db2 preempts db1 and holds an Exclusive Access reservation. db1, which can neither read nor write,
sends LOGICAL UNIT RESET, and db2's unfinished write is aborted.
--control also maps the volume read-only to db1.
"""

import time

from harness.iscsi_initiator import GOOD, PREEMPT_AND_ABORT, REGISTER, RESERVE, make_block_cdb
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost
from harness.waiting import wait_until

LOGICAL_UNIT_RESET = 5
EXCLUSIVE_ACCESS = 3


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("volume", "create", "quorum", "--size", "8M", "--shared", "--controller", "pair0-a")
    db1, db2 = (ScriptedHost(cluster, "iscsi", name, "quorum", "--allow-duplicate-writes"
                             ).connect_path(0) for name in ("db1", "db2"))
    for path, arguments in ((db1, (REGISTER, 0, 1)), (db2, (REGISTER, 0, 2)),
                            (db1, (RESERVE, 1, 0, EXCLUSIVE_ACCESS)),
                            (db2, (PREEMPT_AND_ABORT, 2, 1, EXCLUSIVE_ACCESS))):
        assert path.session.change_reservation(path.lun, *arguments).status == GOOD
    if IS_CONTROL:
        cluster.run("volume", "map", "quorum", "db1", "--read-only")
    assert db1.write_sector("1") != "ok" and db2.write_sector("2") == "ok"

    db2.session.answers_r2ts = False
    write = db2.session.submit(db2.lun, make_block_cdb(0x8A, 0, 1024), bytes(1024 * 512))
    [request] = wait_until(lambda: db2.session.withheld_r2ts, "the target requests the data")
    db1.session.submit_task_function(LOGICAL_UNIT_RESET, db1.lun).result(30)
    time.sleep(0.1)
    db2.session.answer_r2t(request)
    response = write.result(30)
    return response.status != GOOD, f"after db1's reset, the holder's write got {response}"


run_scenario(run_case)
