"""A takeover works without etcd.

With etcd stopped, `POST /v1/controllers/pair0-a/takeover` with an Idempotency-Key gets status 503.

--control omits the key.
"""

from harness.api import ApiClient, send_http_request
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def run_case():
    with start_cluster() as cluster:
        api = ApiClient(cluster)
        cluster.run_dev("kill", "etcd")
        headers = {} if IS_CONTROL else {"Idempotency-Key": "takeover-1"}
        status, body = send_http_request(api.address, "POST", "/v1/controllers/pair0-a/takeover",
                                         None, {"Authorization": f"Bearer {api.token}", **headers})
        return status != 200, f"status {status}: {body[:150]!r}"


run_script(run_case)
