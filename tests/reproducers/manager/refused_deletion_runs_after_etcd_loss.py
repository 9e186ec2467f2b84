"""A request with an Idempotency-Key has one outcome.

Case: the deletion of a volume that does not exist is refused. A volume of that name is then created
and written, and etcd is replaced by an empty one, as docs/runbook.md allows. The client repeats its
request with the same key, which deletes the new volume.

--control keeps etcd.
"""

import shutil

from harness.api import ApiClient
from harness.gateway import Gateway
from harness.log_damage import VOLUME
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE


def run_case():
    with start_manual_cluster() as cluster:
        def request_refused_deletion():
            ApiClient(cluster).send_request("DELETE", f"/v1/volumes/{VOLUME}", expected_status=404,
                                            headers={"Idempotency-Key": "deletion-1"})

        cluster.run("volume", "list")  # Waits until the manager is ready.
        request_refused_deletion()
        with Gateway(cluster, [cluster.create_volume(VOLUME, "1M")]) as gateway:
            handle = gateway.connect(VOLUME)
            handle.pwrite(b"n" * BLOCK_SIZE, 0)
            handle.shutdown()
        if not IS_CONTROL:
            cluster.run_dev("kill", "etcd")
            shutil.rmtree(cluster.directory / "etcd")
            cluster.run_dev("start", "etcd")
            cluster.run("catalog", "rebuild")
        try:
            request_refused_deletion()
        except AssertionError as error:
            print(error)
        names = [volume["name"] for volume in cluster.run_json("volume", "list")["volumes"]]
        return VOLUME not in names, f"after the repeated request, the volumes are {names}"


run_script(run_case)
