"""Monitoring and recovery work while every pool is offline.

Both controllers of the only pair are down. The web console starts with GET /v1/session, which waits
15 s and fails for a named token, so the console can neither be opened nor reloaded.

--control keeps one controller running.
"""

from harness.api import ApiClient, get_address, send_http_request
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def run_case():
    with start_cluster() as cluster:
        token = ApiClient(cluster).send_request(
            "POST", "/v1/tokens", {"name": "console", "role": "read-only"})["token"]
        controllers = ["pair0-a"] if IS_CONTROL else ["pair0-a", "pair0-b"]
        cluster.run_dev("kill", *(f"{name}-watchdog" for name in controllers), *controllers)
        cluster.wait_for_pools(state="online" if IS_CONTROL else "offline")
        statuses = {
            path: send_http_request(get_address(cluster, "managers"), "GET", path, None,
                                    {"Authorization": f"Bearer {token}"})[0]
            for path in ("/v1/status", "/v1/session")}
        return set(statuses.values()) != {200}, f"the statuses are {statuses}"


run_script(run_case)
