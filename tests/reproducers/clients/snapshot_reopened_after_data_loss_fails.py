"""After --accept-data-loss, hosts get errors only until they attach again.

Trigger: a library process has read a snapshot, and has closed it. The pool loses both journals, and
the operator accepts the loss. The process opens the snapshot again, as to restore from it.
Effect: open_volume() succeeds, but every read fails with kDataLoss and tells the program to attach
again. No further open_volume() helps, although the volume itself reopens and works.
--control leaves the first open of the snapshot out.
"""

from harness.library_shell import LibraryShell
from harness.moves import roll_back_pair
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, settings={"journal.sync": "false"})
    cluster.create_volume("records", "4M")
    library = LibraryShell(stack, directory, cluster)
    library.require_success("open records default")
    library.require_success("write records nightly")
    cluster.run("snapshot", "create", "records@nightly")
    if not IS_CONTROL:
        library.require_success("open records@nightly default")
        library.require_success("read records@nightly -")
        library.require_success("close records@nightly")
    cluster.wait_for_pools(journal_used_bytes=0)
    roll_back_pair(cluster, "pair0")
    library.run_command("read records -")
    library.require_success("open records default")
    library.require_success("read records -")
    for _ in range(3):
        reply = library.run_command("open records@nightly default")
        if reply == "ok":
            reply = library.run_command("read records@nightly -")
    return reply != "ok nightly", f"a read of the newly opened snapshot got: {reply}"


run_scenario(run_case)
