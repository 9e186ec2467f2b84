# Extended: it is long or depends on timing. VolumeClientTest covers the bug.
"""Each callback runs exactly once, and destruction gives unfinished requests 2 s.

Trigger: a volume moves between two healthy pools. Within the next 5 s, before it has followed, the
process submits asynchronous writes and destroys its Volume and Cluster, relying on the 2 s.
Effect: the destructor returns at once. The writes are not applied, and their callbacks never run,
neither with success nor with kCancelled, so the program gets no error for the missing writes.
--control leaves the move out.
"""

from harness.library_shell import LibraryShell
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

WRITE_COUNT = 8
ATTEMPT_COUNT = 5


def run_attempt(stack, directory, cluster, name):
    """Return the numbers of successful callbacks, failed callbacks and applied writes."""
    cluster.create_volume(name, "1M")
    library = LibraryShell(stack, directory, cluster)
    library.require_success(f"open {name} default")
    library.require_success(f"write {name} first")
    if not IS_CONTROL:
        cluster.run("volume", "move", name, "--to", "pair0-b")
    library.send_command(
        "".join(f"write_async {name} last {index * 4096}\n" for index in range(WRITE_COUNT))
        + "destroy\nsleep 2500000\ncount_callbacks")
    replies = [library.process.stdout.readline() for _ in range(WRITE_COUNT + 3)]
    success_count, failure_count = map(int, replies[-1].split())
    reader = LibraryShell(stack, directory, cluster)
    reader.require_success(f"open {name} read-only")
    applied_count = sum(reader.require_success(f"read {name} - {index * 4096}") == "ok last"
                        for index in range(WRITE_COUNT))
    return success_count, failure_count, applied_count


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    for attempt in range(ATTEMPT_COUNT):
        success_count, failure_count, applied_count = run_attempt(stack, directory, cluster,
                                                                  f"records{attempt}")
        summary = (f"of {WRITE_COUNT} writes, {applied_count} were applied, {success_count} "
                   f"reported success and {failure_count} reported an error")
        if success_count + failure_count != WRITE_COUNT:
            return True, summary
    return False, summary


run_scenario(run_case)
