"""A controller refuses to restart with a cluster file with which it cannot serve its pools.

Each case makes one change, which `--check` accepts, and runs `rolling-restart`. The command fails
only after pair0-a has restarted, and the pair is left unable to survive a failure of pair0-b.

  nvme_address  No interface has the address. The controller exits at startup.
  home_owner    The pool was created with another one. `status` itself says "copy it to the
                controllers and run `pairstore rolling-restart`".

--control changes only scrub.interval.
"""

from harness.cluster import get_output
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync

CHANGES = {
    "nvme_address": ('^nvme_address = "[^:]*', 'nvme_address = "192.0.2.77'),
    "home_owner": ('^home_owner = "pair0-b"', 'home_owner = "pair0-a"'),
}
CONTROL_CHANGES = {"scrub.interval": ('^interval = "1h"', 'interval = "2h"')}


def check_case():
    obstacles = {}
    for name, (pattern, replacement) in (CONTROL_CHANGES if IS_CONTROL else CHANGES).items():
        with make_cluster() as cluster:
            start_with_sync(cluster, journal_size="32M")
            wait_for_repair(cluster)
            cluster.edit_config(pattern, replacement, count=1)
            result = cluster.run("rolling-restart", "--timeout", "8s", expected_status=None)
            print(f"{name}: status {result.returncode}: {get_output(result)}")
            for pool in cluster.run_json("status")["pools"]:
                obstacle = pool["takeover_obstacle"]
                if not cluster.is_running("pair0-a") or "cluster file" in obstacle:
                    obstacles[name] = obstacle
    return bool(obstacles), f"takeover obstacles after the command: {obstacles}"


run_script(check_case)
