# Known issue: shows in every run.
"""The clients of a shared volume see no error in the changelog's upgrade from b565d36.

Two hosts have the volume attached throughout, and no host attaches or detaches during the upgrade.
In step 5, db1's gateway stops on SIGTERM and restarts with this release. Its client has read every
reply and reconnects. The pool counts that restart as the first join of the volume, so the gateway
reports it as "claimed by another writer", and the client's writes get EPERM.

--new-gateway runs the gateways with this release from the start, which is fixed.
--control installs b565d36 again in place of this release.
"""

import shutil
import sys
import time

import nbd
from client_support import (BINARY, IS_CONTROL, Cluster, connect_nbd, make_block, register_host,
                            run_scenario, start_gateway, stop_gateway)
from harness.releases import THIRD_RELEASE, build_release

PREVIOUS_BINARY = build_release(THIRD_RELEASE) / "pairstore"
WRITER_QUERY_INTERVAL_SECONDS = 1


def run_case(stack, directory):
    program_path = directory / "pairstore"
    shutil.copy(PREVIOUS_BINARY, program_path)
    cluster = stack.enter_context(Cluster(directory / "cluster", binary=program_path))
    cluster.start(settings={"journal.sync": "true"})
    cluster.run("volume", "create", "records", "--size", "64M", "--shared")
    db1, db2 = (register_host(cluster, name, "records") for name in ("db1", "db2"))
    db1.binary = db2.binary = BINARY if "--new-gateway" in sys.argv else program_path
    socket_path = directory / "db1.sock"
    start_gateway(stack, db2, "records", directory / "db2.sock")
    gateway = start_gateway(stack, db1, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    client.pwrite(make_block("before"), 0)

    program_path.unlink()
    shutil.copy(PREVIOUS_BINARY if IS_CONTROL else BINARY, program_path)
    cluster.run_dev("kill", "manager")
    cluster.run_dev("start", "manager")
    cluster.run("rolling-restart")
    client.pwrite(make_block("between"), 0)
    time.sleep(3 * WRITER_QUERY_INTERVAL_SECONDS)
    stop_gateway(gateway)
    start_gateway(stack, db1, "records", socket_path)
    try:
        connect_nbd(socket_path, "records").pwrite(make_block("after"), 0)
    except nbd.Error as error:
        return True, f"the write after the gateway's restart got {error}"
    return False, "the client writes after the gateway's restart"


run_scenario(run_case)
