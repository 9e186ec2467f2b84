"""If every copy of a journal sector is damaged, only that sector fails.

With journal.sync off, one bit of a record changes in the owner's journal, and the partner is lost.
The owner then crashes and restarts. The pool is offline, and `takeover --accept-data-loss` discards
the 32 intact, acknowledged writes that follow the damaged one.

--control runs `takeover pair0-b --accept-data-loss` before the restart, as the runbook says.
"""

import os
import time

import nbd

from harness.gateway import Gateway
from harness.journal_file import JournalFile
from harness.moves import limit_checkpoints
from harness.reproducer import IS_CONTROL, run_script, start_cluster

BLOCK_SIZE = 4096
FIRST_OFFSET = 1 << 20


def is_block_correct(handle, offset, data):
    try:
        return handle.pread(BLOCK_SIZE, offset) == data
    except nbd.Error:
        return False


def run_case():
    with start_cluster(settings={"journal.sync": "false"}) as cluster:
        cluster.create_volume("records")
        cluster.wait_for_pools(journal_used_bytes=0, takeover_possible=True)
        limit_checkpoints(cluster, "pair0", "1")
        blocks = {FIRST_OFFSET + index * BLOCK_SIZE: os.urandom(BLOCK_SIZE) for index in range(33)}
        with Gateway(cluster, ["records"]) as gateway:
            handle = gateway.connect("records")
            handle.pwrite(bytes(BLOCK_SIZE), 0)
            time.sleep(2.5)  # Its checkpoint starts, and keeps the later records in the journal.
            for offset, data in blocks.items():
                handle.pwrite(data, offset)
            cluster.run_dev("kill", "pair0-b-watchdog", "pair0-b")
            cluster.wait_for_pools("pair0-a", mirror_state="stale")
            journal = JournalFile(cluster.directory / "pair0-a" / "journal")
            journal.flip_bit(journal.find_last_write(FIRST_OFFSET, BLOCK_SIZE) + 100)
            limit_checkpoints(cluster, "pair0", "0")
            cluster.wait_for_pools("pair0-a", journal_damaged_range_count=1, timeout=10)
            if IS_CONTROL:
                cluster.run("takeover", "pair0-b", "--accept-data-loss")
                cluster.wait_for_pools("pair0-a", journal_used_bytes=0)
            handle.shutdown()
        cluster.run_dev("kill", "pair0-a-watchdog", "pair0-a")
        cluster.run_dev("start", "pair0-a")
        time.sleep(4)
        pool = cluster.get_pools("pair0-a")[0]
        if pool["state"] != "online":
            print(pool["reason"])
            result = cluster.run("takeover", "pair0-a", "--accept-data-loss", expected_status=None)
            print(result.stdout, result.stderr)
        del blocks[FIRST_OFFSET]
        with Gateway(cluster, ["records"], "--read-only") as gateway:
            handle = gateway.connect("records")
            count = sum(not is_block_correct(handle, *block) for block in blocks.items())
        return count > 0, f"{count} of {len(blocks)} undamaged, acknowledged writes are lost"


run_script(run_case)
