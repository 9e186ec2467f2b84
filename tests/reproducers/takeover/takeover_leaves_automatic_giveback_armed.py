"""After `takeover CONTROLLER`, its pools stay on the partner until `giveback`.

pair0-a crashes and restarts, so pair0-b serves its pool. The operator runs `takeover pair0-a` to
keep the pool off that controller, which is also the first step of "Replacing a node". The command
exits with 0, but the pool returns to pair0-a after giveback.stable_period.

--control omits the crash.
"""

import time

from harness.cluster import get_output
from harness.redundancy import wait_for_repair
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.waiting import wait_until


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, settings={"giveback.stable_period": "5s"}, journal_size="32M")
        if not IS_CONTROL:
            cluster.run_dev("kill", "pair0-a")
            wait_until(lambda: cluster.get_pool()["current_owner"] == "pair0-b", "the takeover")
            cluster.run_dev("start", "pair0-a")
        wait_for_repair(cluster)
        result = cluster.run("takeover", "pair0-a", expected_status=None)
        print(f"takeover pair0-a: status {result.returncode}: {get_output(result)}")
        if result.returncode != 0:
            return False, "the command was refused"
        start_time = time.monotonic()
        while time.monotonic() - start_time < 15:
            if cluster.get_pool()["current_owner"] == "pair0-a":
                return (
                    True,
                    (
                        f"the pool returned to pair0-a {time.monotonic() - start_time:.1f} s "
                        "after `takeover pair0-a`, without `giveback`"
                    ),
                )
            time.sleep(0.2)
        return False, "the pool stayed on pair0-b for 15 s"


run_script(check_case)
