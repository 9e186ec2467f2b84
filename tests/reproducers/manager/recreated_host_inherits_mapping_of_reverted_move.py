"""`host delete` removes the host's mappings, and a new host has no volume.

A move is committed, and its destination is then lost. The host of the volume is deleted, and its
name is given to another machine. After `move cancel --accept-data-loss` the source restores the old
mapping by the host's name, and the new host reads a volume that was never mapped to it.

--control: the new host has another name.
"""

import dataclasses

from harness.gateway import Gateway
from harness.hosts import register_host
from harness.journal_loss import stop_controllers
from harness.moves import start_move_and_wait_for_commit
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB

NEW_HOST_NAME = "db2" if IS_CONTROL else "db1"


def run_case():
    with start_cluster(pair_count=2) as cluster:
        cluster.create_volume("data", "1M", "pair0-a")
        with Gateway(register_host(cluster, "db1", "data"), ["data"]) as gateway:
            gateway.connect("data").pwrite(b"P" * MIB, 0)
        start_move_and_wait_for_commit(cluster, "pair1")
        stop_controllers(cluster, "pair1")
        new_host = dataclasses.replace(cluster, host_file=cluster.directory / "new.toml")
        # Both exit with 1, and take effect in the pools that answer.
        cluster.run("host", "delete", "db1", "--timeout", "1s", expected_status=1)
        cluster.run(
            "host",
            "create",
            NEW_HOST_NAME,
            "--output",
            new_host.host_file,
            "--timeout",
            "1s",
            expected_status=1,
        )
        cluster.run("host", "export", NEW_HOST_NAME, "--output", new_host.host_file)
        cluster.run("move", "cancel", "data", "--accept-data-loss",
                    "--destination-stopped", "--timeout", "2s")
        if not cluster.run_json("volume", "show", "data")["hosts"]:
            return False, "the volume has no mapping"
        with Gateway(new_host, ["data"], "--read-only") as gateway:
            data = bytes(gateway.connect("data").pread(512, 0)[:4])
        return True, f"the new host reads {data!r} from the deleted host's volume"


run_script(run_case)
