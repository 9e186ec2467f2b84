"""A gateway follows a move without an error.

An operator drains pair0 while a gateway writes its volume, rebuilds the empty pair from empty
directories with `pool create`, adds it again and moves the volume back. No data is lost.
--control restarts the nodes of the drained pair instead of rebuilding it.
"""

import shutil
import time

import nbd

from harness.client_processes import connect_nbd, describe_block, make_block, start_gateway
from harness.cluster import CONTROLLERS, PAIR_NODES, SHELVES
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, "--pairs", 2, pool_size="128M")
    cluster.create_volume("records", controller="pair0-a")
    host = register_host(cluster, "db1", "records")
    start_gateway(stack, host, "records", directory / "nbd.sock")
    client = connect_nbd(directory / "nbd.sock", "records")
    client.pwrite(make_block("in pair0"), 0)

    cluster.run("pair", "drain", "pair0")
    client.pwrite(make_block("in pair1"), 0)
    cluster.run_dev("kill", *PAIR_NODES)
    if not IS_CONTROL:
        for node in (*CONTROLLERS, *SHELVES):
            shutil.rmtree(cluster.directory / node)
    cluster.run_dev("start", *PAIR_NODES)
    if not IS_CONTROL:
        cluster.run("pool", "create", "pair0", "--recreate")
    cluster.wait_for_pools(state="online", mirror_state="in_sync")
    cluster.run("pair", "add", "pair0")
    time.sleep(3)
    client.pwrite(make_block("still in pair1"), 0)

    cluster.run("volume", "move", "records", "--to", "pair0-a")
    try:
        content = describe_block(client.pread(BLOCK_SIZE, 0))
        client.pwrite(make_block("in pair0 again"), 0)
    except nbd.Error as error:
        print((cluster.directory / "log" / "gateway.log").read_text())
        return True, f"after the move back, the running gateway fails every request: {error}"
    return content != "still in pair1", f"the gateway follows the move back and reads '{content}'"


run_scenario(run_case)
