# Known issue: shows in every run.
"""A volume command ends within its --timeout.

With `--timeout 3s`, `volume list` takes 15 s if the manager is frozen.

--control kills the manager instead.
"""

import time

from operator_support import IS_CONTROL, Cluster, run_case

TIMEOUT_SECONDS = 3


def check_case():
    with Cluster() as cluster:
        cluster.start()
        cluster.run_dev("kill" if IS_CONTROL else "pause", "manager")
        start_time = time.monotonic()
        result = cluster.run("volume", "list", "--timeout", f"{TIMEOUT_SECONDS}s", check=False)
        duration = time.monotonic() - start_time
    return duration > 3 * TIMEOUT_SECONDS, f"the command took {duration:.1f} s: {result.output}"


run_case(check_case)
