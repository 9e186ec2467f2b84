# Extended: it is long or depends on timing. VolumeClientTest covers the bug.
"""After `move cancel --accept-data-loss`, the source serves the volumes; "attach them again".

Trigger: a library process has followed a move, whose destination is then lost. The operator cancels
the move. The process calls open_volume() again.
Effect: open_volume() fails with kTimeout while the destination is down, and with kNotFound once it
has returned, although the source serves the volume. Only a restart of the process helps.
--control opens the volume from a new process.
"""

import os

from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.gateway import Gateway
from harness.journal_loss import stop_controllers
from harness.library_shell import LibraryShell
from harness.moves import VOLUME_SIZE, start_move_and_wait_for_commit
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario


def run_case(stack, directory):
    cluster = enter_cluster(stack, directory, pair_count=2, pool_size="64M",
                            settings={"journal.sync": "false", **STALL_TOLERANT_SETTINGS})
    cluster.create_volume("data", VOLUME_SIZE)
    with Gateway(cluster, ["data"]) as gateway:
        gateway.connect("data").pwrite(os.urandom(VOLUME_SIZE), 0)
    library = LibraryShell(stack, directory, cluster)
    library.require_success("open data default")
    start_move_and_wait_for_commit(cluster, "pair1")
    library.require_success("write data destination")
    stop_controllers(cluster, "pair1")
    cluster.run("move", "cancel", "data", "--accept-data-loss", "--destination-stopped",
                "--timeout", "3s")
    if IS_CONTROL:
        library = LibraryShell(stack, directory, cluster)
    reply = library.run_command("open data default")
    return reply != "ok", f"open_volume() got: {reply}"


run_scenario(run_case)
