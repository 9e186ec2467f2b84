"""A program with an instance_name replaces its namesake, on any machine of its host.

The program crashes on machine 1, and its volume moves. Its restart on machine 2 is refused.
--control leaves the move out.
--expiry lets the crashed process's session expire (session.expiry = 3s) instead of the move.
"""

import sys
import time

from harness.hosts import register_host
from harness.machines import make_machine
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import LibraryProcess


def run_case(stack, directory):
    has_expiry = "--expiry" in sys.argv and not IS_CONTROL
    cluster = enter_cluster(stack, directory,
                            settings={"session.expiry": '"3s"'} if has_expiry else {})
    cluster.create_volume("records")
    db1 = register_host(cluster, "db1", "records")
    predecessor = LibraryProcess(stack, directory, make_machine(db1, "machine1"), "pharmacy-db-1")
    predecessor.open_and_write("records", "1").process.kill()
    if has_expiry:
        time.sleep(6)
    elif not IS_CONTROL:
        cluster.run("volume", "move", "records", "--to", "pair0-b")
    successor = LibraryProcess(stack, directory, make_machine(db1, "machine2"), "pharmacy-db-1")
    reply = successor.execute_command("open", "records")
    return reply != "ok", f"the successor's open_volume() got {reply!r}"


run_scenario(run_case)
