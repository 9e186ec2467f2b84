# Known issue: shows in some runs.
"""An orderly exit of the writer's last library client releases the claim.

The volume of an idle library process moves, and the process exits in order within 5 s, before it
has followed. db2 is then refused.
--control lets the process write once between the move and its exit.
"""

from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import LibraryProcess


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pool_size="128M")
    cluster.create_volume("records", "4M")
    db1 = register_host(cluster, "db1", "records")
    db2 = register_host(cluster, "db2", "records")
    process = LibraryProcess(stack, directory, db1).open_and_write("records", "1")
    cluster.run("volume", "move", "records", "--to", "pair0-b")
    if IS_CONTROL:
        process.open_and_write("records", "2")
    process.close()
    open_reply = LibraryProcess(stack, directory, db2).execute_command("open", "records")
    return open_reply != "ok", f"after db1's orderly exit, db2's open got {open_reply!r}"


run_scenario(run_case)
