"""Reserved space moves, and lack of space cancels the move.

A reserved volume of 48 MiB with 16 MiB of data gets a snapshot while it moves to a pool of 64 MiB,
in which another volume reserves 12 MiB. The destination stalls during the move's last pass, and the
host overwrites its data meanwhile. The mover has not copied those writes when it reserves space for
the snapshot, and counts the blocks that the volume's image inherits in their ranges as unshared.
The move completes, and the destination uses or reserves 76 MiB.

--control overwrites the data before that pass, so the move is cancelled for lack of space.
"""

import os

from harness.api import ApiClient
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.moves import limit_checkpoints, list_moves
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB
from harness.waiting import wait_until

DATA_MIB = 16


def write_volume(handle, size_mib):
    for index in range(size_mib):
        handle.pwrite(os.urandom(MIB), index * MIB)


def get_move(cluster, move_id):
    return ApiClient(cluster).send_request("GET", f"/v1/moves/{move_id}")


def run_case():
    with start_cluster(pair_count=2, pool_size="64M", journal_size="128M",
                       settings=STALL_TOLERANT_SETTINGS) as cluster:
        cluster.run("volume", "reserve", cluster.create_volume("data", "48M"))
        cluster.run("volume", "reserve", cluster.create_volume("neighbour", "12M", "pair1-a"))
        with Gateway(cluster, ["data"]) as gateway:
            handle = gateway.connect("data")
            write_volume(handle, DATA_MIB)
            cluster.wait_for_pools("pair0-a", journal_used_bytes=0)
            move_id = cluster.run_json("volume", "move", "data", "--to", "pair1-a", "--no-wait",
                                       "--max-bandwidth", "4M")["id"]
            wait_until(lambda: list_moves(cluster)[0]["copied_bytes"], "the move copies")
            # The mover waits for the source's checkpoint before its last pass.
            limit_checkpoints(cluster, "pair0", "1")
            wait_until(lambda: list_moves(cluster)[0]["prepared"], "the move is prepared")
            cluster.run("snapshot", "create", "data@hourly")
            write_volume(handle, DATA_MIB if IS_CONTROL else 1)
            cluster.run_dev("pause", "pair1-a")
            limit_checkpoints(cluster, "pair0", "0")
            wait_until(lambda: get_move(cluster, move_id)["total_bytes"] > DATA_MIB * MIB,
                       "the last pass has started")
            if not IS_CONTROL:
                write_volume(handle, DATA_MIB)
            cluster.run_dev("resume", "pair1-a")
            wait_until(lambda: not list_moves(cluster), "the move ends", 60)
        move = get_move(cluster, move_id)
        (pool,) = cluster.wait_for_pools("pair1-a", journal_used_bytes=0)
        required_bytes = pool["used_bytes"] + pool["reserved_bytes"]
        return move["state"] != "cancelled", (
            f"the move is {move['state']} ({move['cancel_reason']!r}), and the destination uses or "
            f"reserves {required_bytes // MIB} of {pool['capacity_bytes'] // MIB} MiB")


run_script(run_case)
