"""For a day, repeating a successful change with its Idempotency-Key has no effect.

Case: a volume is deleted with a key, and a new volume of that name is written. 256 other volumes of
the pool are deleted, and etcd is replaced by an empty one, as docs/runbook.md allows. The client
repeats its first request with the same key, which deletes the new volume.

--control deletes 200 other volumes.
"""

import shutil

from harness.api import ApiClient
from harness.gateway import Gateway
from harness.log_damage import OWNER, VOLUME
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE


def run_case():
    with start_manual_cluster() as cluster:
        api = ApiClient(cluster)

        def delete_volume(name):
            api.send_request("DELETE", f"/v1/volumes/{name}", headers={"Idempotency-Key": name})

        delete_volume(cluster.create_volume(VOLUME, "1M"))
        with Gateway(cluster, [cluster.create_volume(VOLUME, "1M")]) as gateway:
            handle = gateway.connect(VOLUME)
            handle.pwrite(b"n" * BLOCK_SIZE, 0)
            handle.shutdown()
        for index in range(200 if IS_CONTROL else 256):
            delete_volume(cluster.create_volume(f"scratch{index}", "1M", OWNER))
        cluster.run_dev("kill", "etcd")
        shutil.rmtree(cluster.directory / "etcd")
        cluster.run_dev("start", "etcd")
        cluster.run("catalog", "rebuild")
        try:
            delete_volume(VOLUME)
        except AssertionError as error:
            print(error)  # A refusal has no effect either.
        names = [volume["name"] for volume in cluster.run_json("volume", "list")["volumes"]]
        return VOLUME not in names, f"after the repeated request, the volumes are {names}"


run_script(run_case)
