# Known issue: shows in every run.
"""The claim is released only when the writer's last gateway or library client exits in order.

Two library processes of db1 have written a volume. It moves, and the first writes again and exits
in order before the second has followed. That releases the claim, so db2 attaches without force, and
the second process is fenced. It is stopped meanwhile, because it would otherwise follow within 5 s.
--control leaves the move out.
"""

import signal

from harness.hosts import register_host
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.volume_writers import LibraryProcess


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pool_size="128M")
    cluster.create_volume("records", "4M")
    db1 = register_host(cluster, "db1", "records")
    db2 = register_host(cluster, "db2", "records")
    exiting = LibraryProcess(stack, directory, db1).open_and_write("records", "1")
    running = LibraryProcess(stack, directory, db1).open_and_write("records", "2")
    running.process.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        cluster.run("volume", "move", "records", "--to", "pair0-b")
    exiting.open_and_write("records", "1")
    exiting.close()
    open_reply = LibraryProcess(stack, directory, db2).execute_command("open", "records")
    running.process.send_signal(signal.SIGCONT)
    write_reply = running.execute_command("write", "3")
    return (open_reply == "ok" or write_reply != "ok",
            f"db2's open got {open_reply!r}, and db1's write got {write_reply!r}")


run_scenario(run_case)
