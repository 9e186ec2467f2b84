"""A deleted volume stays deleted, and an abandoned copy is never served.

A move's destination fails after the cutover, and `move cancel --accept-data-loss` takes the volume
back. A host overwrites it. The destination returns, so `volume list` shows two copies. The operator
runs `volume delete data`, the only command that could remove one. It deletes the kept copy, and
the next `attach data` serves the abandoned one without an error.

--delete-first: the operator deletes the volume while the destination is still down.
--control leaves the deletion out.
"""

import sys

from harness.gateway import Gateway
from harness.journal_loss import stop_controllers
from harness.moves import (VOLUME_SIZE, limit_checkpoints, overwrite_volume,
                           start_move_and_wait_for_commit)
from harness.reproducer import IS_CONTROL, run_script, start_cluster

IS_DELETED_FIRST = "--delete-first" in sys.argv


def run_case():
    with start_cluster(pair_count=2) as cluster:
        cluster.create_volume("data", "1M")
        contents = {}
        overwrite_volume(cluster, contents)
        abandoned_data = contents["data"]
        start_move_and_wait_for_commit(cluster, "pair1")
        stop_controllers(cluster, "pair1")
        cluster.run("move", "cancel", "data", "--accept-data-loss", "--destination-stopped")
        overwrite_volume(cluster, contents)
        if IS_DELETED_FIRST and not IS_CONTROL:
            cluster.run("volume", "delete", "data")
        cluster.run_dev("kill", "manager")  # Its mover could hit another bug.
        cluster.run_dev("start", "manager")
        limit_checkpoints(cluster, "pair1", "0")
        cluster.run_dev("start", "pair1-a", "pair1-b")
        cluster.wait_for_pools(state="online")
        print(cluster.run("volume", "list").stdout)
        if not IS_DELETED_FIRST and not IS_CONTROL:
            result = cluster.run("volume", "delete", "data", expected_status=None)
            print(f"volume delete exits with {result.returncode}: {result.stdout}{result.stderr}")
        try:
            with Gateway(cluster, ["data"]) as gateway:
                data = gateway.connect("data").pread(VOLUME_SIZE, 0)
        except AssertionError as error:
            return False, f"attach is refused: {str(error).splitlines()[-1]}"
        return data != contents["data"], (
            f"attach succeeds; the data is the latest write: {data == contents['data']}, the "
            f"abandoned copy: {data == abandoned_data}")


run_script(run_case)
