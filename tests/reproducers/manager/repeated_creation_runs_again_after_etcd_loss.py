"""For a day, repeating a successful change with its Idempotency-Key has no effect.

A volume is created with a key, and deleted. Its pool then fills, and etcd is replaced by an empty
one, as docs/runbook.md allows. The repeated request creates the volume again in another pool.

--control keeps etcd.
"""

import shutil

from harness.api import ApiClient
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB


def request_creation(cluster):
    return ApiClient(cluster).send_request(
        "POST", "/v1/volumes", {"name": "records", "size_bytes": MIB},
        headers={"Idempotency-Key": "creation-1"})


def run_case():
    with start_cluster(settings={"journal.sync": "false"}) as cluster:
        cluster.run("volume", "list")  # Waits until the manager is ready.
        controller = request_creation(cluster)["pool"].removesuffix("-pool0")
        cluster.run("volume", "delete", "records")
        with Gateway(cluster, [cluster.create_volume("filler", "200M", controller)]) as gateway:
            handle = gateway.connect("filler")
            for index in range(32):
                handle.pwrite(b"b" * MIB, index * MIB)
        cluster.wait_for_pools(journal_used_bytes=0)
        if not IS_CONTROL:
            cluster.run_dev("kill", "etcd")
            shutil.rmtree(cluster.directory / "etcd")
            cluster.run_dev("start", "etcd")
            cluster.run("catalog", "rebuild")
        try:
            request_creation(cluster)
        except AssertionError as error:
            print(error)  # A refusal has no effect either.
        names = [volume["name"] for volume in cluster.run_json("volume", "list")["volumes"]]
        return "records" in names, f"after the repeated request, the volumes are {names}"


run_script(run_case)
