"""After `takeover CONTROLLER`, its pools stay on the partner until `giveback`.

pair0-a crashes and restarts, so pair0-b serves its pool. The operator runs `takeover pair0-a` to
keep the pool off that controller, which is also the first step of "Replacing a node". The command
exits with 0, but the pool returns to pair0-a after giveback.stable_period.

--control omits the crash.
"""

import time

from operator_support import IS_CONTROL, Cluster, run_case, wait_until


def check_case():
    with Cluster() as cluster:
        cluster.start(settings={"giveback.stable_period": "5s"})
        if not IS_CONTROL:
            cluster.run_dev("kill", "pair0-a")
            wait_until(lambda: cluster.get_pool()["current_owner"] == "pair0-b", "the takeover")
            cluster.run_dev("start", "pair0-a")
        cluster.wait_for_redundancy()
        result = cluster.run("takeover", "pair0-a", check=False)
        print(f"takeover pair0-a: status {result.returncode}: {result.output}")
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


run_case(check_case)
