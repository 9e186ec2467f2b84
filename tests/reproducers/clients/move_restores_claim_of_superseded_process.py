# Known issue: shows in every run.
"""The orderly exit of a machine's last library client releases the claim.

A library program crashes. Its next run writes and exits in order, and the volume moves. The move
drops the mark that the crashed process's session is superseded, so another host stays refused.
--control leaves the move out.
"""

import time

from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import LibraryProcess

HOST_TIMEOUT_SECONDS = 2
REPLACEMENT_TIMEOUT_SECONDS = 20


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory,
                            settings={"detection.host_timeout": f'"{HOST_TIMEOUT_SECONDS}s"'})
    cluster.create_volume("records")
    db1, db2 = (register_host(cluster, name, "records") for name in ("db1", "db2"))
    LibraryProcess(stack, directory, db1).open_and_write("records", "1").process.kill()
    time.sleep(2 * HOST_TIMEOUT_SECONDS)
    LibraryProcess(stack, directory, db1).open_and_write("records", "2").close()
    if not IS_CONTROL:
        cluster.run("volume", "move", "records", "--to", "pair0-b")
    successor = LibraryProcess(stack, directory, db2)
    deadline = time.monotonic() + REPLACEMENT_TIMEOUT_SECONDS + 5
    while ((reply := successor.execute_command("open", "records")) != "ok"
           and time.monotonic() < deadline):
        time.sleep(0.5)
    return reply != "ok", f"the other host's open_volume() got {reply!r}"


run_scenario(run_case)
