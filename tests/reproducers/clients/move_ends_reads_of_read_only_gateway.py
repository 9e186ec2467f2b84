"""Gateways follow a move, and a fenced process can still read a mapped volume.

db1 runs a read-only gateway and a writer. db2 takes the claim, and the read-only gateway continues
to read. After a move, with every node and path working, all its reads fail.
--control leaves the move out.
"""

import nbd

from harness.client_processes import connect_nbd, start_gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    db1 = register_host(cluster, "db1", "records")
    db2 = register_host(cluster, "db2", "records")
    start_gateway(stack, db1, "records", directory / "writer.sock")
    start_gateway(stack, db1, "records", directory / "reader.sock", "--read-only")
    reader = connect_nbd(directory / "reader.sock", "records")
    reader.pread(4096, 0)
    start_gateway(stack, db2, "records", directory / "db2.sock", "--force")
    reader.pread(4096, 0)
    if not IS_CONTROL:
        cluster.run("volume", "move", "records", "--to", "pair0-b")
    try:
        reader.pread(4096, 0)
    except nbd.Error as error:
        return True, f"after the move, the read-only gateway's read got {error.errno}"
    return False, "the read-only gateway still reads"


run_scenario(run_case)
