"""RESERVE(6) excludes other writers until its holder releases it or is told of a reset.

db1 reserves a shared volume over iSCSI. db2 overwrites db1's sector through a gateway.
--control lets db2 write over iSCSI.
"""

import nbd

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.hosts import register_sharing_host
from harness.iscsi_initiator import GOOD
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import SECTOR_SIZE
from harness.volume_writers import ScriptedHost

RESERVE_6 = bytes([0x16, 0, 0, 0, 0, 0])
MAP_OPTION = "--allow-duplicate-writes"


def write_as_second_host(cluster):
    if IS_CONTROL:
        host = ScriptedHost(cluster, "iscsi", "db2", "quorum", MAP_OPTION)
        return host.connect_path(0).write_sector("2")
    with Gateway(register_sharing_host(cluster, "db2", "quorum"), ["quorum"]) as gateway:
        try:
            gateway.connect("quorum").pwrite(b"2" * SECTOR_SIZE, 0)
        except nbd.Error as error:
            return error.errno
    return "ok"


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, settings=STALL_TOLERANT_SETTINGS)
    cluster.run("volume", "create", "quorum", "--size", "8M", "--shared", "--controller", "pair0-a")
    holder = ScriptedHost(cluster, "iscsi", "db1", "quorum", MAP_OPTION).connect_path(0)
    assert holder.write_sector("1") == "ok"
    assert holder.session.execute(holder.lun, RESERVE_6).status == GOOD
    result = write_as_second_host(cluster)
    response = holder.session.read(holder.lun, 0)
    assert response.status == GOOD, response
    return response.data[:1] != b"1", (
        f"db2's write got {result!r}, and the holder reads {response.data[:1]!r}")


run_scenario(run_case)
