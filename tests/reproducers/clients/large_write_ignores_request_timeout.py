# Extended: it is long or depends on timing. VolumeClientTest covers the bug.
"""With request_timeout, "a request that exceeds it fails with kTimeout" (docs/hosts.md).

Trigger: one library write of 100 MiB to a slow volume, here one with a limit of 10 MiB/s, and a
request_timeout of 3 s.
Effect: the call blocks for about 10 s and succeeds. A read of the same size fails after 3 s.
--control reads instead.
"""

import time

from harness.library_shell import LibraryShell
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario

TIMEOUT_SECONDS = 3


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory)
    cluster.create_volume("records", "128M")
    cluster.run("volume", "limit", "records", "--bandwidth", "10M")
    library = LibraryShell(stack, directory, cluster, TIMEOUT_SECONDS * 1000)
    library.require_success("open records default")
    start_time = time.monotonic()
    reply = library.run_command(f"{'read' if IS_CONTROL else 'write'} records data 0 {100 << 20}")
    duration = time.monotonic() - start_time
    return duration > 2 * TIMEOUT_SECONDS, f"the request took {duration:.1f} s and got: {reply}"


run_scenario(run_case)
