"""After `--accept-data-loss`, attached hosts get errors until they attach again.

A library program calls open_volume() again, as its error message says. That fails for ever.
--control opens the volume from a new process.
"""

from harness.moves import roll_back_pair
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import LibraryProcess


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, settings={"journal.sync": "false"})
    cluster.wait_for_pools(takeover_possible=True)
    cluster.create_volume("records")
    process = LibraryProcess(stack, directory, cluster).open_and_write("records", "1")
    roll_back_pair(cluster, "pair0")
    reply = process.execute_command("write", "2")
    assert "attach them again" in reply, reply
    if IS_CONTROL:
        process = LibraryProcess(stack, directory, cluster)
    reply = process.execute_command("open", "records")
    return reply != "ok", f"open_volume() got {reply!r}"


run_scenario(run_case)
