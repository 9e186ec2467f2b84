"""A takeover is a short pause, never an error, and capacity is exact.

A volume of 150 MiB moves to an empty pool of 256 MiB. When 120 MiB have been copied, the
destination's owner is killed. Its partner reserves the move's whole 150 MiB again, on top of the
120 MiB that are copied. A host that writes 10 MiB to another volume of that pool gets ENOSPC,
although 106 MiB are neither used nor needed.

--control: the owner is not killed.
"""

import os

import nbd

from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB
from harness.waiting import wait_until


def run_case():
    with start_cluster(pair_count=2) as cluster:
        cluster.create_volume("images", "150M", "pair0-a")
        cluster.create_volume("records", "10M", "pair1-a")
        with Gateway(cluster, ["images", "records"]) as gateway:
            images, records = gateway.connect("images"), gateway.connect("records")
            for index in range(150):
                images.pwrite(os.urandom(MIB), index * MIB)
            cluster.run(
                "volume", "move", "images", "--to", "pair1-a", "--max-bandwidth", "6M", "--no-wait"
            )
            wait_until(
                lambda: cluster.run_json("move", "list")["moves"][0]["copied_bytes"] > 120 * MIB,
                "120 MiB are copied",
            )
            if not IS_CONTROL:
                cluster.run_dev("kill", "pair1-a")
            try:
                for index in range(10):
                    records.pwrite(os.urandom(MIB), index * MIB)
            except nbd.Error as error:
                (pool,) = cluster.get_pools("pair1-a")
                return (
                    True,
                    (
                        f"the write at {index} MiB fails with {error.errno}: used "
                        f"{pool['used_bytes'] // MIB} MiB, reserved "
                        f"{pool['reserved_bytes'] // MIB} MiB, capacity 256 MiB"
                    ),
                )
            return False, "10 MiB were written to another volume of the destination"


run_script(run_case)
