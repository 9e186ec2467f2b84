"""An emptied etcd answers 503 until it has caught up, and a volume stays offline rather than
silently rolling back.

Case: a move's destination fails after the cutover, and `move cancel --accept-data-loss` takes the
volume back. A host overwrites it in the source. The source pair then goes down, etcd is emptied,
and the destination returns. `attach` serves the abandoned copy.

--control keeps etcd's directory.
"""

import shutil

from harness.gateway import Gateway
from harness.journal_loss import stop_controllers
from harness.moves import (VOLUME_SIZE, limit_checkpoints, overwrite_volume,
                           start_move_and_wait_for_commit)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster


def run_case():
    with start_manual_cluster(pair_count=2) as cluster:
        cluster.create_volume("data", "1M")
        contents = {}
        overwrite_volume(cluster, contents)
        abandoned_data = contents["data"]
        start_move_and_wait_for_commit(cluster, "pair1")
        stop_controllers(cluster, "pair1")
        cluster.run("move", "cancel", "data", "--accept-data-loss", "--destination-stopped")
        overwrite_volume(cluster, contents)
        cluster.run("token", "create", "confirmation")  # Copies every record to the running pools.

        stop_controllers(cluster, "pair0", ["manager", "etcd"])
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory / "etcd")
        limit_checkpoints(cluster, "pair1", "0")
        cluster.run_dev("start", "etcd", "manager", "pair1-a", "pair1-b")
        for controller in ("pair1-a", "pair1-b"):
            cluster.wait_for_pools(controller, state="online")
        try:
            with Gateway(cluster, ["data"]) as gateway:
                data = gateway.connect("data").pread(VOLUME_SIZE, 0)
        except AssertionError as error:
            return False, f"attach is refused: {str(error).splitlines()[-1]}"
        return (
            data != contents["data"],
            (
                f"attach succeeds; the data is the latest write: {data == contents['data']}, the "
                f"abandoned copy: {data == abandoned_data}"
            ),
        )


run_script(run_case)
