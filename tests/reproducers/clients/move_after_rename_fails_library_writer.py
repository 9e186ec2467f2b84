# Extended: it is long or depends on timing. VolumeClientTest covers the bug.
"""A library client follows a move without an error.

Trigger: a process reads the volume `staging` and closes it. The operator renames the volume to
`records`. The same process opens `records` for writing, and writes it. Later the volume moves.
Effect: from the move on, every read and write of the process fails with kNotFound ("its ID now
belongs to another volume"), and open_volume("records") fails too until the process restarts.
--reader only keeps the first, read-only handle. --control leaves the rename out.
"""

import sys

from harness.hosts import register_host
from harness.library_shell import LibraryShell
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

IS_READER = "--reader" in sys.argv


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    first_name = "records" if IS_CONTROL else "staging"
    cluster.create_volume(first_name, "4M")
    library = LibraryShell(stack, directory, register_host(cluster, "db1", first_name))
    library.require_success(f"open {first_name} read-only")
    library.require_success(f"read {first_name} -")
    if not IS_READER:
        library.require_success(f"close {first_name}")
    if not IS_CONTROL:
        result = cluster.run("volume", "rename", first_name, "records", expected_status=None)
        if result.returncode != 0:
            return False, f"the rename was refused: {result.stderr.strip()}"
    name = first_name if IS_READER else "records"
    if not IS_READER:
        library.require_success("open records default")
        library.require_success("write records before-move")
    elif not library.run_command(f"read {name} -").startswith("ok"):
        return False, "the rename itself has ended the handle"

    cluster.run("volume", "move", "records", "--to", "pair0-b")
    reply = library.run_command(f"read {name} -" if IS_READER else "write records after-move")
    if reply.startswith("ok"):
        return False, "the process followed the move"
    reopen_reply = library.run_command("open records default")
    return True, f"after the move: {reply}; a new open_volume: {reopen_reply}"


run_scenario(run_case)
