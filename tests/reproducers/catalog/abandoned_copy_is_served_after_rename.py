# Extended: it depends on the timing of a cutover, and the simulator has the case.
"""The abandoned copy of a move is served, if it was renamed after the cutover.

Trigger: a move is committed, and waits for its destination's checkpoint. `volume rename` succeeds
meanwhile. The destination's controllers stop, the operator runs `move cancel --accept-data-loss
--destination-stopped`, and the destination returns later.
Effect: both pairs serve a writable volume with the same UUID to the same host.
--control omits the rename.
"""

import os

from harness.hosts import register_host
from harness.journal_loss import stop_controllers
from harness.moves import VOLUME_SIZE, limit_checkpoints, list_moves, start_move_and_wait_for_commit
from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import list_volumes, start_site, try_command, write_volume
from harness.waiting import poll_until


def run_case(stack, directory):
    cluster = start_site(stack, directory, pair_count=2, settings={"journal.sync": "false"})
    cluster.create_volume("data", VOLUME_SIZE)
    write_volume(cluster, "data", os.urandom(VOLUME_SIZE))
    host = register_host(cluster, "db1", "data")
    start_move_and_wait_for_commit(cluster, "pair1")
    if not IS_CONTROL and not try_command(cluster, "volume", "rename", "data", "records"):
        return False, "the rename is refused"
    print([move["state"] for move in list_moves(cluster)])
    stop_controllers(cluster, "pair1")
    if not try_command(cluster, "move", "cancel", "data", "--accept-data-loss",
                       "--destination-stopped", "--timeout", "3s"):
        return False, "the cancellation is refused"
    limit_checkpoints(cluster, "pair1", "0")
    cluster.run_dev("up")

    def list_mapped_volumes():
        return [(volume["name"], volume["pool"], volume["uuid"])
                for volume in list_volumes(cluster, "--host", "db1")]

    poll_until(lambda: any("-abandoned-" in volume["name"] for volume in list_volumes(cluster)), 20)
    try_command(cluster, "volume", "list")
    volumes = list_mapped_volumes()
    if len(volumes) < 2:
        return False, f"the host has only {volumes}"
    for index, (name, _, _) in enumerate(volumes):
        write_volume(host, name, bytes([index]) * 4096)
    return True, f"the host has written both of {volumes}"


run_scenario(run_case)
