"""No token recreates a pool that may have locked snapshots, and the cluster secret does.

The nodes of the second pair start without their disks, as with unmounted file systems. An
administrator's token sends `PUT /v1/pools/NAME` with `recreate`, which hides a locked snapshot.

--control sends only the request with the token of the cluster secret.
"""

from harness.api import ApiClient, send_http_request
from harness.pairs import replace_pair_disks
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def recreate_pool(api):
    return send_http_request(api.address, "PUT", "/v1/pools/pair1-a-pool0", b'{"recreate": true}',
                             {"Authorization": f"Bearer {api.token}"})


def run_case():
    with start_cluster(pair_count=2) as cluster:
        token = cluster.run("token", "create", "admin", "--role", "administrator").stdout.strip()
        cluster.create_volume("data", "1M", "pair1-a")
        cluster.run("snapshot", "create", "data@safe", "--lock", "1h")
        replace_pair_disks(cluster, "pair1")
        if not IS_CONTROL and (response := recreate_pool(ApiClient(cluster, token)))[0] != 403:
            return True, f"the token gets {response}"
        response = recreate_pool(ApiClient(cluster))
        return response != (200, b'{"created":true}\n'), f"the cluster secret gets {response}"


run_script(run_case)
