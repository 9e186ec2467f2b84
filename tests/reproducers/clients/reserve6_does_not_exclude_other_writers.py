"""RESERVE(6) excludes other writers until its holder releases it or is told of a reset.

db1 reserves a shared volume. After a planned takeover db2 overwrites db1's sector, and db1, whose
sessions stayed logged in, gets no reset unit attention that would report the loss.
--control leaves the takeover out.
--nvme lets db2 write over NVMe, without a takeover. With --control, db2 uses iSCSI.
"""

import sys

from harness.iscsi_initiator import GOOD, TEST_UNIT_READY, UNIT_ATTENTION
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost, read_first_byte

RESERVE_6 = bytes([0x16, 0, 0, 0, 0, 0])
RESET_CODE = 0x29


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, settings={"giveback.automatic": "false"})
    cluster.wait_for_pools(takeover_possible=True)
    cluster.run("volume", "create", "quorum", "--size", "8M", "--shared", "--controller", "pair0-a")
    uses_nvme = "--nvme" in sys.argv and not IS_CONTROL
    hosts = [ScriptedHost(cluster, protocol, name, "quorum", "--allow-duplicate-writes")
             for name, protocol in (("db1", "iscsi"), ("db2", "nvme" if uses_nvme else "iscsi"))]
    holder, other = ([host.connect_path(index) for index in range(2)] for host in hosts)
    for path in holder:
        path.session.execute(path.lun, TEST_UNIT_READY)
    assert holder[0].session.execute(holder[0].lun, RESERVE_6).status == GOOD
    assert holder[0].write_sector("1") == "ok"
    owner_index = int(not IS_CONTROL and not uses_nvme)
    if owner_index == 1:
        cluster.run("takeover", "pair0-a")
    result = other[owner_index].write_sector("2")
    codes = []
    for path in holder:
        while (sense := path.session.submit(path.lun, TEST_UNIT_READY).result(30).sense
               ) >> 16 == UNIT_ATTENTION:
            codes.append(sense >> 8 & 0xFF)
    value = read_first_byte(stack, directory, cluster, "quorum")
    return value != "1" and RESET_CODE not in codes, (
        f"db2's write got {result!r}, the sector holds {value!r}, and the holder's unit attentions "
        f"are {[hex(code) for code in codes]}")


run_scenario(run_case)
