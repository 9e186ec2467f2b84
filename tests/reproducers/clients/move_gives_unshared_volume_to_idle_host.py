"""After `volume unshare`, the first host to write takes the volume, and a move changes no claim.

db1 writes a shared volume, and the standby db2 has it attached but never writes. The volume is
unshared and then moved while db1 is idle. db2 reads it, and then db1 is the first to write.
--control leaves the move out.
"""

import nbd

from harness.client_processes import connect_nbd, make_block, start_gateway
from harness.hosts import register_sharing_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.run(
        "volume", "create", "records", "--size", "64M", "--shared", "--controller", "pair0-a"
    )
    clients = {}
    for name in ("db2", "db1"):
        start_gateway(
            stack, register_sharing_host(cluster, name, "records"), "records",
            directory / f"{name}.sock"
        )
        clients[name] = connect_nbd(directory / f"{name}.sock", "records")
    clients["db1"].pwrite(make_block("shared"), 0)
    cluster.run("volume", "unshare", "records")
    if not IS_CONTROL:
        cluster.run("volume", "move", "records", "--to", "pair0-b")
    clients["db2"].pread(BLOCK_SIZE, 0)
    try:
        clients["db1"].pwrite(make_block("unshared"), 0)
    except nbd.Error as error:
        holder = cluster.run_json("volume", "show", "records")["writer"]
        return True, f"{holder}, which never wrote, has the claim; the first write failed: {error}"
    return False, "db1 wrote first and has the volume"


run_scenario(run_case)
