"""2,400 hosts can be registered, and a request ends within its timeout.

Sixteen clients register 800 hosts. Every creation reads all hosts and commits against one key, so
they invalidate each other, in a loop without a deadline.

--control uses one client.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.api import ApiClient
from harness.reproducer import IS_CONTROL, run_script, start_cluster

HOST_COUNT = 800
TIMEOUT_SECONDS = 2


def run_case():
    with start_cluster() as cluster:
        api = ApiClient(cluster)
        start_time = time.monotonic()

        def create_host(index):
            request_time = time.monotonic()
            if request_time - start_time > 40:
                return None
            api.send_request("POST", "/v1/hosts", {"name": f"host{index}"},
                             headers={"Request-Timeout": f"{TIMEOUT_SECONDS}s"})
            return time.monotonic() - request_time

        with ThreadPoolExecutor(1 if IS_CONTROL else 16) as executor:
            durations = list(filter(None, executor.map(create_host, range(HOST_COUNT))))
        return max(durations) > 2 * TIMEOUT_SECONDS, (
            f"{len(durations)} hosts in {time.monotonic() - start_time:.0f} s; with a timeout of "
            f"{TIMEOUT_SECONDS} s, the longest request took {max(durations):.1f} s")


run_script(run_case)
