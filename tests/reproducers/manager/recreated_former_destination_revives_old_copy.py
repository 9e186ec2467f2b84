"""A source never serves its old copy while the volume is online in another pool.

A volume moves from pair0 to pair1, and pair0 goes down between the cutover and the end of the move.
The volume then moves on to pair2, where a host overwrites it. pair1, which is empty now, loses its
disks and is recreated. pair0 returns. Its move finds no activation in pair1 and is reverted, and
the catalog names pair0, so `attach` serves the state of the first cutover.

--cancel: pair1 is only down, and the operator gives it up with `move cancel --accept-data-loss`.
--control restarts pair1 with its disks.

The second move may instead announce that it waits for the first.
"""

import sys
import time

from harness.gateway import Gateway
from harness.journal_loss import list_controllers, stop_controllers
from harness.moves import (VOLUME_SIZE, limit_checkpoints, list_moves, overwrite_volume,
                           start_move_and_wait_for_commit)
from harness.pairs import list_pair_nodes, replace_pair_disks
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.waiting import wait_until

IS_CANCELLED = "--cancel" in sys.argv and not IS_CONTROL


def is_in_pair2(cluster):
    return cluster.run_json("volume", "show", "data")["pool"].startswith("pair2")


def check_move_waits(cluster, contents):
    time.sleep(20)
    if is_in_pair2(cluster):
        return True, "the volume has moved on while its first move can be reverted"
    overwrite_volume(cluster, contents)
    cluster.run_dev("start", *list_controllers("pair0"))
    wait_until(lambda: is_in_pair2(cluster), "the second move switches the volume", 60)
    with Gateway(cluster, ["data"]) as gateway:
        is_current = gateway.connect("data").pread(VOLUME_SIZE, 0) == contents["data"]
    return not is_current, f"the second move has waited; the data is current: {is_current}"


def run_case():
    with start_cluster(pair_count=3) as cluster:
        cluster.create_volume("data", "1M")
        contents = {}
        overwrite_volume(cluster, contents)
        old_data = contents["data"]
        start_move_and_wait_for_commit(cluster, "pair0")
        stop_controllers(cluster, "pair0")
        limit_checkpoints(cluster, "pair0", "0")
        move = cluster.run_json("volume", "move", "data", "--to", "pair2-a", "--no-wait")
        if "warning" in move:
            return check_move_waits(cluster, contents)
        wait_until(lambda: is_in_pair2(cluster), "the second move switches the volume")
        overwrite_volume(cluster, contents)
        time.sleep(3)  # Until the second move has ended.
        if IS_CONTROL:
            cluster.run_dev("kill", *list_pair_nodes("pair1"))
            cluster.run_dev("start", *reversed(list_pair_nodes("pair1")))
        elif IS_CANCELLED:
            stop_controllers(cluster, "pair1")
        else:
            replace_pair_disks(cluster, "pair1")
            cluster.run("pool", "create", "pair1", "--recreate")
        time.sleep(16)  # The running mover gives pair0 up after 15 s.
        cluster.run_dev("start", *list_controllers("pair0"))
        if IS_CANCELLED:
            cluster.wait_for_pools("pair0-a", state="online")
            cluster.run("move", "cancel", "data", "--accept-data-loss",
                        "--destination-stopped", "--timeout", "3s")
            cluster.run_dev("start", *list_controllers("pair1"))
        cluster.wait_for_pools(state="online")
        wait_until(lambda: not list_moves(cluster), "the first move ends", 60)
        time.sleep(3)
        print(cluster.run("volume", "list", expected_status=None).stdout)
        with Gateway(cluster, ["data"]) as gateway:
            data = gateway.connect("data").pread(VOLUME_SIZE, 0)
        return data != contents["data"], (
            f"attach returns the latest write: {data == contents['data']}, the copy of the first "
            f"cutover: {data == old_data}")


run_script(run_case)
