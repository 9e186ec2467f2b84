"""An orderly exit releases the claim.

The volume of an idle gateway moves, and the gateway then exits in order. db2 is refused until an
operator releases the claim, which also fences db1.
--control lets the gateway write once between the move and its exit.
"""

from harness.client_processes import connect_nbd, make_block, start_gateway, stop_gateway
from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records")
    db1 = register_host(cluster, "db1", "records")
    db2 = register_host(cluster, "db2", "records")
    gateway = start_gateway(stack, db1, "records", directory / "db1.sock")
    client = connect_nbd(directory / "db1.sock", "records")
    client.pwrite(make_block("1"), 0)
    cluster.run("volume", "move", "records", "--to", "pair0-b")
    if IS_CONTROL:
        client.pwrite(make_block("2"), 0)
    client.shutdown()
    stop_gateway(gateway)
    assert gateway.returncode == 0
    try:
        start_gateway(stack, db2, "records", directory / "db2.sock")
    except RuntimeError as error:
        return True, f"after db1's orderly exit, db2 gets: {str(error).splitlines()[-1]}"
    return False, "db2 attaches the volume"


run_scenario(run_case)
