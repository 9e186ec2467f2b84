"""After `move cancel --accept-data-loss`, a manager sends hosts to the abandoned copy.

Promise (docs/moving-volumes.md): should the lost destination return, "hosts get the source's
[copy] from a manager". A read returns the latest acknowledged write.

Case: the destination of a committed move stops, the operator cancels the move, and a host writes
the volume in the source. The destination returns while the manager's mover still waits for its
activation request. That mover then records the destination in the catalog, so a new attachment
reads and writes the abandoned copy. The next comparison of the catalog hides those writes again.

--control   The manager restarts before the destination returns, which ends the waiting mover.
"""

import time

from harness.gateway import Gateway
from harness.journal_loss import stop_controllers
from harness.moves import limit_checkpoints, start_move_and_wait_for_commit
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB, SECTOR_SIZE
from harness.waiting import wait_until

OBSERVATION_SECONDS = 3
# In about one attempt of three, a second mover starts at the return and corrects the entry.
MAX_ATTEMPT_COUNT = 4
MOVER_START_MESSAGE = "running move"


def exchange_sector(cluster, value):
    """Attach the volume, fill its first sector with value, and return its previous first byte."""
    with Gateway(cluster, ["data"]) as gateway:
        handle = gateway.connect("data")
        previous = bytes(handle.pread(SECTOR_SIZE, 0)[:1])
        handle.pwrite(value * SECTOR_SIZE, 0)
        return previous


def count_mover_starts(cluster):
    return cluster.read_logs()["manager"].count(MOVER_START_MESSAGE)


def run_attempt():
    with start_cluster(pair_count=2, settings={"giveback.automatic": "false"}) as cluster:
        cluster.wait_for_pools(takeover_possible=True)
        cluster.create_volume("data", "1M")
        with Gateway(cluster, ["data"]) as gateway:
            gateway.connect("data").pwrite(b"o" * MIB, 0)
        start_move_and_wait_for_commit(cluster, slow_pair="pair1")
        start_count = count_mover_starts(cluster)
        stop_controllers(cluster, "pair1")
        wait_until(lambda: count_mover_starts(cluster) > start_count, "the move is resumed", 90)
        cluster.run("move", "cancel", "data", "--accept-data-loss",
                    "--destination-stopped", "--timeout", "2s")
        exchange_sector(cluster, b"1")
        if IS_CONTROL:
            cluster.run_dev("kill", "manager")
            cluster.run_dev("start", "manager")

        limit_checkpoints(cluster, "pair1", "0")
        cluster.run_dev("start", "pair1-a", "pair1-b")
        cluster.wait_for_pools(state="online")
        time.sleep(OBSERVATION_SECONDS)
        pool = cluster.run_json("volume", "show", "data")["pool"]
        first_value = exchange_sector(cluster, b"2")
        cluster.run("catalog", "rebuild", expected_status=None)
        second_value = exchange_sector(cluster, b"3")
        return (first_value, second_value) != (
            b"1",
            b"2",
        ), (
            f"the manager named {pool}; attachments read {first_value} after the acknowledged b'1',"
            f" and {second_value} after the acknowledged b'2'"
        )


def run_case():
    for _ in range(1 if IS_CONTROL else MAX_ATTEMPT_COUNT):
        has_bug, message = run_attempt()
        if has_bug:
            break
    return has_bug, message


run_script(run_case)
