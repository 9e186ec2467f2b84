# Extended: it is long or depends on timing. VolumeClientTest covers the bug.
"""After an accepted data loss, hosts get errors until they attach again, and never a silent
rollback.

Trigger: a client has two connections to one gateway, as nbdcopy, fio or QEMU with multi-conn have.
Its volume moves. It writes NEW on the first connection, which the destination acknowledges. The
destination then loses its journals before the idle second connection's thread has followed, which
takes up to 5 s. The operator accepts the loss, and the volume returns to the source.
Effect: the first connection gets errors. The second reads OLD in place of the acknowledged NEW, and
goes on writing, without any error and without a new attach.
--control lets the second connection read once in the destination.
"""

import os
import time

import nbd

from harness.client_processes import connect_nbd, describe_block, make_block, start_gateway
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.journal_loss import lose_journals
from harness.moves import VOLUME_SIZE, limit_checkpoints, list_moves
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.units import BLOCK_SIZE
from harness.waiting import wait_until

LOCATION_CHECK_SECONDS = 5


def commit_move_after_location_check(cluster):
    """Like start_move_and_wait_for_commit(), with the cutover just after the gateway's check."""
    cluster.run("volume", "move", "data", "--to", "pair1-a", "--max-bandwidth", "400K", "--no-wait")
    wait_until(lambda: int(list_moves(cluster)[0]["copied_bytes"]), "the move copies")
    limit_checkpoints(cluster, "pair0", "1")
    wait_until(lambda: bool(list_moves(cluster)[0]["prepared"]), "the move is prepared")
    cluster.run_dev("pause", "manager")
    limit_checkpoints(cluster, "pair0", "0")
    for controller in ("pair0-a", "pair1-a"):
        cluster.wait_for_pools(controller, state="online", journal_used_bytes=0)
    limit_checkpoints(cluster, "pair1", "1")
    time.sleep(LOCATION_CHECK_SECONDS - time.monotonic() % LOCATION_CHECK_SECONDS + 0.1)
    cluster.run_dev("resume", "manager")
    wait_until(lambda: [move["state"] for move in list_moves(cluster)] == ["committed"],
               "the source has recorded the commit")


def try_request(request):
    try:
        return request()
    except nbd.Error as error:
        return f"error ({error})"


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pair_count=2, pool_size="64M",
                            settings={"journal.sync": "false", **STALL_TOLERANT_SETTINGS})
    cluster.create_volume("data", VOLUME_SIZE)
    start_gateway(stack, cluster, "data", directory / "nbd.sock")
    first, second = (connect_nbd(directory / "nbd.sock", "data") for _ in range(2))
    first.pwrite(os.urandom(VOLUME_SIZE), 0)
    second.pwrite(make_block("OLD"), 0)

    commit_move_after_location_check(cluster)
    first.pwrite(make_block("NEW"), 0)
    if IS_CONTROL:
        second.pread(BLOCK_SIZE, 0)
    lose_journals(cluster, pair="pair1")
    limit_checkpoints(cluster, "pair1", "0")
    cluster.run_dev("start", "pair1-a", "pair1-b")
    for controller in ("pair1-a", "pair1-b"):
        cluster.run("takeover", controller, "--accept-data-loss")
    wait_until(lambda: not list_moves(cluster), "the move ends")
    print("the volume is in", cluster.run_json("volume", "show", "data")["pool"])

    contents = [try_request(lambda: describe_block(connection.pread(BLOCK_SIZE, 0)))
                for connection in (first, second)]
    write_result = try_request(lambda: second.pwrite(make_block("LATER"), BLOCK_SIZE)) or "success"
    return ("OLD" in contents,
            f"after the acknowledged NEW, connection 1 reads {contents[0]} and connection 2 reads "
            f"{contents[1]}; a write on connection 2 gets {write_result}")


run_scenario(run_case)
