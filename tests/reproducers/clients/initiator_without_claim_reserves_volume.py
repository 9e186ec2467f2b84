"""A writer that the claim keeps from writing cannot register or reserve.

A gateway holds the claim. An iSCSI initiator of the same registered host, on another machine, is
refused as a writer. It can still register and reserve, after which every write of the holder fails.
--control registers the initiator as another host.
"""

import dataclasses

import nbd

from harness.client_processes import connect_nbd, make_block, start_gateway
from harness.hosts import register_host
from harness.iscsi_initiator import REGISTER, RESERVE
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import ScriptedHost


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    host = ScriptedHost(cluster, "iscsi", "db1", "records")
    view = (register_host(cluster, "db2", "records") if IS_CONTROL
            else dataclasses.replace(cluster, host_file=host.host_file))
    start_gateway(stack, view, "records", directory / "holder.sock")
    client = connect_nbd(directory / "holder.sock", "records")
    client.pwrite(make_block("1"), 0)
    path = host.connect_path(0, "127.0.1.20")
    assert path.write_sector("2") != "ok"
    responses = [path.session.change_reservation(path.lun, REGISTER, action_key=1),
                 path.session.change_reservation(path.lun, RESERVE, key=1, reservation_type=1)]
    try:
        client.pwrite(make_block("3"), 0)
    except nbd.Error as error:
        return True, f"REGISTER and RESERVE got {responses}; the holder's write got {error.errno}"
    return False, f"REGISTER and RESERVE got {responses}, and the holder still writes"


run_scenario(run_case)
