"""A request with an Idempotency-Key has one outcome.

A manager freezes while its giveback waits for the stopped controller. The repetition succeeds on a
second manager, and the operator later takes the controller over again. The first manager resumes,
and moves the pool back.

--control sends the first attempt only after the takeover.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.api import ApiClient, get_address, send_http_request
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.pairs import start_second_manager
from harness.reproducer import IS_CONTROL, run_script, start_cluster

# The bug shows only if the request has started by then.
FREEZE_DELAY_SECONDS = 0.35


def request_giveback(cluster, manager_index):
    headers = {"Authorization": f"Bearer {ApiClient(cluster).token}", "Idempotency-Key": "1"}
    return send_http_request(get_address(cluster, "managers", manager_index), "POST",
                             "/v1/controllers/pair0-a/giveback", b"{}", headers)


def run_case():
    settings = {"giveback.automatic": "false", **STALL_TOLERANT_SETTINGS}
    with ThreadPoolExecutor(1) as executor, start_cluster(settings=settings) as cluster:
        start_second_manager(cluster)
        cluster.wait_for_pools(takeover_possible=True)
        cluster.run("takeover", "pair0-a")
        cluster.run_dev("kill", "pair0-a")
        if not IS_CONTROL:
            first_attempt = executor.submit(request_giveback, cluster, 0)
            time.sleep(FREEZE_DELAY_SECONDS)
        cluster.run_dev("pause", "manager")
        cluster.run_dev("start", "pair0-a")
        cluster.wait_for_pools(takeover_possible=True)
        status, body = request_giveback(cluster, 1)
        assert status == 200, body
        cluster.run("takeover", "pair0-a")
        cluster.wait_for_pools(takeover_possible=True)
        cluster.run_dev("resume", "manager")
        status, _ = request_giveback(cluster, 0) if IS_CONTROL else first_attempt.result()
        owner = cluster.get_pools("pair0-a")[0]["current_owner"]
        return (status, owner) != (200, "pair0-b"), (
            f"the first attempt ends with status {status}, and {owner} owns the pool")


run_script(run_case)
