"""An unauthenticated client learns no node or pool name, and gets status 401.

pair0 is down and the manager has restarted. A request with the invalid token "x~y" gets a response
that names pools, controllers and their addresses.

--control: pair0 is running.
"""

from harness.api import get_address, send_http_request
from harness.pairs import list_pair_nodes
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def run_case():
    with start_cluster(pair_count=2) as cluster:
        if not IS_CONTROL:
            cluster.run_dev("kill", *list_pair_nodes("pair0")[:4])
        cluster.run_dev("kill", "manager")
        cluster.run_dev("start", "manager")
        status, body = send_http_request(
            get_address(cluster, "managers"),
            "GET",
            "/v1/volumes",
            None,
            {"Authorization": "Bearer x~y"},
        )
        return b"pair0" in body, f"status {status}: {body.decode().strip()}"


run_script(run_case)
