"""An administrator's token can recreate a pool.

The only pair has lost its disks. `PUT /v1/pools/NAME` with `recreate` and a valid named token is
refused with status 503 because no pool answers, and no pool answers until it has run.

--control sends the request with the token of the cluster secret.
"""

import time

from control_plane_support import IS_CONTROL, replace_pair_disks, run_script, start_cluster
from harness.api import ApiClient, send_http_request


def run_case():
    with start_cluster() as cluster:
        token = cluster.run("token", "create", "admin", "--role", "administrator").stdout.strip()
        api = ApiClient(cluster, None if IS_CONTROL else token)
        api.send_request("GET", "/v1/tokens")
        replace_pair_disks(cluster, "pair0")
        time.sleep(3)
        start_time = time.monotonic()
        status, body = send_http_request(api.address, "PUT", "/v1/pools/pair0-a-pool0",
                                         b'{"recreate": true}',
                                         {"Authorization": f"Bearer {api.token}"})
        return status != 200, (f"status {status} after {time.monotonic() - start_time:.1f} s: "
                               f"{body[:200]!r}")


run_script(run_case)
