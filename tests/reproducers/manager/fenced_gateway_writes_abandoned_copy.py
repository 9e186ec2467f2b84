"""A gateway that followed a move resumes on the copy that the operator gave up.

Promise: after an accepted data loss, attached hosts get errors until they attach again. No write
of a fenced process applies again.

Case: db1's gateway follows a move, and the destination stops. The operator runs `move cancel
--accept-data-loss`, and db2 takes the volume with `attach --force`, which fences db1. When the
destination returns, db1's gateway reads the abandoned copy, and its writes are acknowledged.

--control   The operator waits for the destination instead of cancelling the move.
"""

import dataclasses
import time

import nbd

from harness.gateway import Gateway
from harness.journal_loss import stop_controllers
from harness.moves import limit_checkpoints, start_move_and_wait_for_commit
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB, SECTOR_SIZE

RECONCILIATION_SECONDS = 10


def create_host_view(cluster, name):
    host_file = cluster.directory / f"{name}.toml"
    cluster.run("host", "create", name, "--output", host_file)
    cluster.run("volume", "map", "data", name)
    return dataclasses.replace(cluster, host_file=host_file)


def start_destination(cluster):
    limit_checkpoints(cluster, "pair1", "0")
    cluster.run_dev("start", "pair1-a", "pair1-b")
    cluster.wait_for_pools(state="online")


def run_case():
    with start_cluster(pair_count=2, settings={"giveback.automatic": "false"}) as cluster:
        cluster.wait_for_pools(takeover_possible=True)
        cluster.create_volume("data", "1M")
        first_host, second_host = (create_host_view(cluster, name) for name in ("db1", "db2"))
        with Gateway(first_host, ["data"]) as first_gateway:
            handle = first_gateway.connect("data")
            handle.pwrite(b"o" * MIB, 0)
            start_move_and_wait_for_commit(cluster, slow_pair="pair1")
            handle.pwrite(b"1" * SECTOR_SIZE, 0)
            stop_controllers(cluster, "pair1")
            if IS_CONTROL:
                start_destination(cluster)
            else:
                cluster.run("move", "cancel", "data", "--accept-data-loss",
                            "--destination-stopped", "--timeout", "2s")
            with Gateway(second_host, ["data"], "--force") as second_gateway:
                second_gateway.connect("data").pwrite(b"2" * SECTOR_SIZE, 0)
                start_destination(cluster)
                time.sleep(RECONCILIATION_SECONDS)
                try:
                    value = bytes(handle.pread(SECTOR_SIZE, 0)[:1])
                    handle.pwrite(b"3" * SECTOR_SIZE, 0)
                except nbd.Error as error:
                    return False, f"the fenced gateway got {error.errno}"
                return (
                    True,
                    (
                        f"the fenced gateway read {value} after db2's acknowledged b'2', and "
                        "its write was acknowledged"
                    ),
                )


run_script(run_case)
