# Known issue: shows in every run.
"""A volume command ends within its --timeout.

With `--timeout 3s`, `volume list` takes 15 s if the manager is frozen.

--control kills the manager instead.
"""

import time

from harness.cluster import get_output
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync

TIMEOUT_SECONDS = 3


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, journal_size="32M")
        cluster.run_dev("kill" if IS_CONTROL else "pause", "manager")
        start_time = time.monotonic()
        result = cluster.run("volume", "list", "--timeout", f"{TIMEOUT_SECONDS}s",
                             expected_status=None)
        duration = time.monotonic() - start_time
    message = f"the command took {duration:.1f} s: {get_output(result)}"
    return duration > 3 * TIMEOUT_SECONDS, message


run_script(check_case)
