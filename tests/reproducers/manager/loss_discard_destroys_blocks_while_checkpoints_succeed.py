"""`loss discard` gives up only unreadable blocks that make checkpoints fail.

One row is damaged beyond parity, which blocks no checkpoint. The disks are slow, and one shelf
restarts during a checkpoint, so that it starts again. `status` then says "Checkpoints fail", and
`loss discard` is accepted. Another shelf restarts, and the checkpoint succeeds.
The row's original bytes are put back, and its
blocks stay unreadable for good.

--control leaves `loss discard` out: the same checkpoint succeeds, and every block returns.
"""

import os
import time

from harness.damaged_pool import SETTINGS, VOLUME, DamagedPool
from harness.gateway import Gateway
from harness.moves import limit_checkpoints
from harness.reproducer import IS_CONTROL, run_script, start_cluster
from harness.units import MIB
from harness.waiting import wait_until


def restart_shelf(cluster, shelf):
    cluster.run_dev("kill", shelf)
    cluster.run_dev("start", shelf)


def run_case():
    with start_cluster(journal_size="64M", settings=SETTINGS) as cluster:
        with Gateway(cluster, [cluster.create_volume(VOLUME)]) as gateway:
            pool = DamagedPool(cluster, gateway.connect(VOLUME))
            pool.damage_lost_block()
            cluster.run("disk", "scrub", pool.name)
            wait_until(pool.list_reported_blocks, "the blocks of the row are listed")
            time.sleep(2)
            limit_checkpoints(cluster, "pair0", "256K")
            for offset in range(8 * MIB, 16 * MIB, MIB):
                pool.write(offset, os.urandom(MIB))
            time.sleep(1)
            restart_shelf(cluster, "pair0-shelf2")
            time.sleep(3.5)
            print("checkpoint_obstacle:", repr(pool.get_status()["checkpoint_obstacle"]))
            if not IS_CONTROL:
                result = cluster.run("loss", "discard", pool.name, "--yes", expected_status=None)
                print(f"loss discard exits with {result.returncode}: {result.stderr}")
            restart_shelf(cluster, "pair0-shelf1")
            time.sleep(2)
            limit_checkpoints(cluster, "pair0", "0")
            pool.wait_for_checkpoint()
            time.sleep(3)
            pool.restore_rows()
            time.sleep(1)
            count = len(pool.list_unreadable_blocks())
            print(cluster.run("loss", "list").stdout)
            return count > 0, f"{count} blocks are unreadable after the row was restored"


run_script(run_case)
