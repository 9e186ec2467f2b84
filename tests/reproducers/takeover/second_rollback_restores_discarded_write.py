"""A write that a rollback has discarded never returns.

Case: without journal.sync, and with data disks that are too slow for a checkpoint. Both controllers
fail and pair0-b loses its journal. `takeover --accept-data-loss` discards a write that only pair0-a
has, and a host reads the previous data. pair0-b restarts 17 times. It then loses its journal and
the log disks, and a second --accept-data-loss on pair0-a serves the discarded write.

--control restarts pair0-b 3 times.
"""

import time

from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS
from harness.gateway import Gateway
from harness.log_damage import OWNER, PARTNER, VOLUME, WRITE_OFFSET, get_journal_path, read_volume
from harness.moves import limit_checkpoints
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE

OLD_DATA, DISCARDED_DATA = b"o" * BLOCK_SIZE, b"d" * BLOCK_SIZE


def run_case():
    with start_manual_cluster({"journal.sync": "false"}) as cluster:
        cluster.create_volume(VOLUME)
        with Gateway(cluster, [VOLUME]) as gateway:
            handle = gateway.connect(VOLUME)
            handle.pwrite(OLD_DATA, WRITE_OFFSET)
            cluster.wait_for_pools(journal_used_bytes=0)
            limit_checkpoints(cluster, "pair0", "1")
            handle.pwrite(DISCARDED_DATA, WRITE_OFFSET)
        time.sleep(0.5)
        cluster.run_dev("kill", *WATCHDOGS)
        cluster.run_dev("pause", *CONTROLLERS)
        cluster.run_dev("kill", *CONTROLLERS)
        get_journal_path(cluster, PARTNER).unlink()
        cluster.run_dev("start", PARTNER)
        print(cluster.run("takeover", OWNER, "--accept-data-loss").stdout.strip())
        for _ in range(3 if IS_CONTROL else 17):
            assert read_volume(cluster, BLOCK_SIZE) == OLD_DATA
            cluster.run_dev("kill", PARTNER)
            cluster.run_dev("start", PARTNER)
            cluster.wait_for_pools(OWNER, state="online")
        assert read_volume(cluster, BLOCK_SIZE) == OLD_DATA

        cluster.run_dev("kill", PARTNER, *SHELVES)
        get_journal_path(cluster, PARTNER).unlink()
        for shelf in SHELVES:
            (cluster.directory / shelf / f"{OWNER}-pool0-log.disk").unlink()
        cluster.run_dev("start", *SHELVES, OWNER)
        time.sleep(2)
        result = cluster.run("takeover", PARTNER, "--accept-data-loss", expected_status=None)
        print((result.stdout + result.stderr).strip())
        cluster.wait_for_pools(OWNER, state="online", timeout=15)
        data = read_volume(cluster, BLOCK_SIZE)
        return (
            data == DISCARDED_DATA,
            (
                f"after the first rollback the block held {OLD_DATA[:4]!r}, and at epoch "
                f"{cluster.get_pool()['epoch']} it holds {data[:4]!r}"
            ),
        )


run_script(run_case)
