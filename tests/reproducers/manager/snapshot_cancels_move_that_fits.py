"""Only a lack of space cancels a move for that reason.

A reserved volume of 96 MiB with 24 MiB of data moves between two pools of 128 MiB. It gets a
snapshot during the move, and its host then overwrites the data. Both need 120 MiB, but the mover
reserves the volume's whole size again, including the blocks that no snapshot shares. That needs
144 MiB, so the move is cancelled after its copy.

--control omits the overwrite.
"""

from harness.api import ApiClient
from harness.gateway import Gateway
from harness.moves import list_moves
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB
from harness.waiting import wait_until

DATA_MIB = 24


def write_volume(handle):
    for index in range(DATA_MIB):
        handle.pwrite(b"x" * MIB, index * MIB)


def run_case():
    with start_cluster(pair_count=2, pool_size="128M") as cluster:
        cluster.run("volume", "reserve", cluster.create_volume("data", "96M"))
        with Gateway(cluster, ["data"]) as gateway:
            handle = gateway.connect("data")
            write_volume(handle)
            move_id = cluster.run_json("volume", "move", "data", "--to", "pair1-a", "--no-wait",
                                       "--max-bandwidth", "3M")["id"]
            wait_until(lambda: list_moves(cluster)[0]["copied_bytes"], "the move copies")
            cluster.run("snapshot", "create", "data@hourly")
            if not IS_CONTROL:
                write_volume(handle)
            assert list_moves(cluster), "the move has ended before the overwrite"
            wait_until(lambda: not list_moves(cluster), "the move ends", 60)
        move = ApiClient(cluster).send_request("GET", f"/v1/moves/{move_id}")
        (pool,) = cluster.wait_for_pools("pair1-a", journal_used_bytes=0)
        return move["state"] == "cancelled", (
            f"the move is {move['state']} ({move['cancel_reason']!r}), and the destination uses or "
            f"reserves {(pool['used_bytes'] + pool['reserved_bytes']) // MIB} MiB")


run_script(run_case)
