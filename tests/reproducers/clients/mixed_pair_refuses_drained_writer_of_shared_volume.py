# Known issue: shows in every run.
"""An idle client of a shared volume survives its gateway's restart on SIGTERM during an upgrade.

The pool's owner runs this release and its partner b565d36, so the pool is below feature level 4.
Another host has the volume attached and never writes. The client has read every reply when its
gateway stops on SIGTERM. After the gateway's restart, its writes get EPERM.

--control upgrades the partner too.
--old-release runs only b565d36.
"""

import shutil
import sys
import time

import nbd
from client_support import (BINARY, IS_CONTROL, Cluster, connect_nbd, make_block, register_host,
                            run_scenario, start_gateway, stop_gateway)
from harness.releases import THIRD_RELEASE, build_release

PREVIOUS_BINARY = build_release(THIRD_RELEASE) / "pairstore"
TESTED_BINARY = PREVIOUS_BINARY if "--old-release" in sys.argv else BINARY
WRITER_QUERY_INTERVAL_SECONDS = 1


def run_case(stack, directory):
    program_path = directory / "pairstore"
    shutil.copy(PREVIOUS_BINARY, program_path)
    cluster = stack.enter_context(Cluster(directory / "cluster", binary=program_path))
    cluster.start(settings={"journal.sync": "true"})
    cluster.run("volume", "create", "records", "--size", "64M", "--shared",
                "--controller", "pair0-a")
    db1, db2 = (register_host(cluster, name, "records") for name in ("db1", "db2"))
    db1.binary = db2.binary = TESTED_BINARY

    program_path.unlink()
    shutil.copy(TESTED_BINARY, program_path)
    cluster.run_dev("kill", "manager")
    cluster.run_dev("start", "manager")
    if IS_CONTROL:
        cluster.run("rolling-restart")
    else:
        cluster.run("takeover", "pair0-a")
        cluster.run_dev("kill", "pair0-a")
        cluster.run_dev("start", "pair0-a")
        cluster.wait_for_pools(mirror_state="in_sync")
        cluster.run("giveback", "pair0-a")
    cluster.wait_for_pools(home_owner="pair0-a", current_owner="pair0-a")

    socket_path = directory / "db1.sock"
    start_gateway(stack, db2, "records", directory / "db2.sock")
    gateway = start_gateway(stack, db1, "records", socket_path)
    client = connect_nbd(socket_path, "records")
    client.pwrite(make_block("before"), 0)
    time.sleep(3 * WRITER_QUERY_INTERVAL_SECONDS)
    stop_gateway(gateway)
    start_gateway(stack, db1, "records", socket_path)
    try:
        connect_nbd(socket_path, "records").pwrite(make_block("after"), 0)
    except nbd.Error as error:
        return True, f"the write after the gateway's restart got {error}"
    return False, "the client writes after the gateway's restart"


run_scenario(run_case)
