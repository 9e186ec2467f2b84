"""A request with an Idempotency-Key has one outcome.

The deletion of a host that does not exist is refused while both controllers are down, so only etcd
has the refusal. A host of that name is then created, and etcd is replaced by an empty one. The
client repeats its request with the same key, which deletes the new host.

--control keeps the controllers running.
"""

import shutil

from harness.api import ApiClient
from harness.cluster import CONTROLLERS
from harness.journal_loss import stop_controllers
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster


def request_refused_deletion(cluster):
    ApiClient(cluster).send_request("DELETE", "/v1/hosts/db1", expected_status=404,
                                    headers={"Idempotency-Key": "deletion-1"})


def run_case():
    with start_manual_cluster() as cluster:
        cluster.run("host", "list")  # Lets the manager read the hosts from the pools.
        if not IS_CONTROL:
            stop_controllers(cluster, "pair0")
        request_refused_deletion(cluster)
        if not IS_CONTROL:
            cluster.run_dev("start", *CONTROLLERS)
            cluster.wait_for_pools(state="online")
        cluster.run("host", "create", "db1", "--output", cluster.directory / "db1.toml")
        cluster.run_dev("kill", "etcd")
        shutil.rmtree(cluster.directory / "etcd")
        cluster.run_dev("start", "etcd")
        cluster.run("catalog", "rebuild")
        try:
            request_refused_deletion(cluster)
        except AssertionError as error:
            print(error)
        names = [host["name"] for host in cluster.run_json("host", "list")["hosts"]]
        return "db1" not in names, f"after the repeated request, the hosts are {names}"


run_script(run_case)
