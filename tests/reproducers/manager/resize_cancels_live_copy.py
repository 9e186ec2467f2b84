"""A moving volume can be resized.

The source has no space for a temporary snapshot, so the move copies the live volume. While it
copies the volume's snapshot, the volume grows by 1 MiB and the host writes the new range. The move
is cancelled with "offset ... are outside a volume of ... bytes" instead of starting another round.

--control: the volume is resized and written before the move.
"""

import os
import time
from functools import partial

from harness.api import ApiClient
from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB
from harness.waiting import wait_until


def grow_and_write(cluster, gateway):
    cluster.run("volume", "resize", "records", "--size", "29M")
    gateway.connect("records").pwrite(os.urandom(MIB), 28 * MIB)
    cluster.run("snapshot", "create", f"filler@{time.monotonic_ns()}")  # Requests a checkpoint.


def run_case():
    with start_cluster(pair_count=2, pool_size="64M") as cluster:
        cluster.run(
            "volume", "create", "records", "--size", "28M", "--reserve", "--controller", "pair0-a"
        )
        cluster.create_volume("filler", "7M", "pair0-a")
        with Gateway(cluster, ["records", "filler"]) as gateway:
            gateway.connect("filler").pwrite(os.urandom(13 * MIB // 2), 0)
            gateway.connect("records").pwrite(os.urandom(28 * MIB), 0)
            cluster.run("snapshot", "create", "records@first")
            gateway.connect("records").pwrite(os.urandom(2 * MIB), 0)
            if IS_CONTROL:
                grow_and_write(cluster, gateway)
            cluster.wait_for_pools(journal_used_bytes=0)
            move = cluster.run_json(
                "volume", "move", "records", "--to", "pair1-a", "--max-bandwidth", "3M", "--no-wait"
            )
            wait_until(lambda: cluster.run_json("move", "list")["moves"][0]["copied_bytes"])
            if not IS_CONTROL:
                grow_and_write(cluster, gateway)
            get_move = partial(ApiClient(cluster).send_request, "GET", f"/v1/moves/{move['id']}")
            wait_until(lambda: get_move()["state"] in ("finished", "cancelled"), "the move ends")
            move = get_move()
            return (
                move["state"] != "finished",
                f"the move is {move['state']} {move['cancel_reason']!r}",
            )


run_script(run_case)
