"""A repeated change has no effect.

One of two managers has been upgraded from b565d36. A `snapshot restore` with an Idempotency-Key
succeeds there, a host writes, and the same bytes go to the other manager. It computes another ID
unless the body is canonical JSON, and so restores again and discards the write.

The script now upgrades from the previous release.
--control runs the previous release on both managers.
"""

import dataclasses

from harness.api import ApiClient, get_address
from harness.gateway import Gateway
from harness.pairs import start_second_manager
from harness.releases import build_release
from harness.reproducer import IS_CONTROL, run_script, start_cluster


def run_case():
    with start_cluster() as cluster:
        old_release = dataclasses.replace(cluster, binary=build_release() / "pairstore")
        start_second_manager(old_release)
        if IS_CONTROL:
            cluster.run_dev("kill", "manager")
            old_release.run_dev("start", "manager")
        cluster.create_volume("data", "1M")
        cluster.run("snapshot", "create", "data@first")
        api = ApiClient(cluster)

        def restore_snapshot():
            api.send_request("POST", "/v1/snapshots/restore",
                             {"name": "first", "volumes": ["data"]},
                             headers={"Idempotency-Key": "restore-1"})

        restore_snapshot()
        with Gateway(cluster, ["data"]) as gateway:
            gateway.connect("data").pwrite(b"1" * 512, 0)
        api.address = get_address(cluster, "managers", 1)
        restore_snapshot()
        with Gateway(cluster, ["data"]) as gateway:
            data = bytes(gateway.connect("data").pread(512, 0)[:4])
        return data != b"1111", f"b'1111' was acknowledged, and the volume now has {data!r}"


run_script(run_case)
