# Known issue: shows in every run.
"""The only writer of a shared volume survives the upgrade of its gateway.

The pair runs this release, and the gateway the previous one. Another host attaches the shared
volume and detaches without a write, and the client writes after that. The gateway is restarted
with this release, and the client's next write gets EPERM.
--same-release restarts the previous release instead.
--control leaves the other host out.
"""

import sys
import time

import nbd
from client_support import (IS_CONTROL, Cluster, connect_nbd, make_block, register_host,
                            run_scenario, start_cluster, start_gateway, stop_gateway)
from harness.releases import THIRD_RELEASE, build_release

PREVIOUS_BINARY = build_release(THIRD_RELEASE) / "pairstore"


def run_case(stack, directory):
    cluster = start_cluster(stack, directory)
    cluster.run("volume", "create", "records", "--size", "64M", "--shared")
    db1, db2 = (register_host(cluster, name, "records") for name in ("db1", "db2"))
    previous_db1 = Cluster(cluster.directory, binary=PREVIOUS_BINARY, host_file=db1.host_file)
    socket_path = directory / "db1.sock"
    gateway = start_gateway(stack, previous_db1, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    if not IS_CONTROL:
        stop_gateway(start_gateway(stack, db2, "records", directory / "db2.sock"))
    time.sleep(3)
    client.pwrite(make_block("before"), 0)
    stop_gateway(gateway)
    start_gateway(stack, previous_db1 if "--same-release" in sys.argv else db1, "records",
                  socket_path)
    try:
        connect_nbd(socket_path, "records").pwrite(make_block("after"), 0)
    except nbd.Error as error:
        return True, f"the write after the restart got {error}"
    return False, "the client writes after the restart"


run_scenario(run_case)
