"""An accepted loss of the last write changes no other range, and the pool opens.

With journal.sync off, both controllers crash, and the partner's journal is lost. One byte of the
volume offset in the header of the owner's last record is damaged. `takeover --accept-data-loss`
trusts that header, and makes another range unreadable, whose data was checkpointed long before.

--control damages the record's payload instead.
--beyond damages the offset so that it exceeds the volume's size.
--two-bytes damages a second byte of the offset.
"""

import os
import signal
import sys

from harness.cluster import CONTROLLERS, WATCHDOGS
from harness.gateway import Gateway
from harness.journal_file import HEADER_FORMAT, VOLUME_OFFSET_FIELD_OFFSET, JournalFile
from harness.log_damage import (OWNER, PARTNER, VOLUME, WRITE_OFFSET, get_journal_path, read_volume,
                                wait_for_online_pool)
from harness.moves import limit_checkpoints
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE
from harness.waiting import wait_until

OLD_DATA = b"o" * BLOCK_SIZE
OTHER_OFFSET = WRITE_OFFSET ^ (0x301000 if "--two-bytes" in sys.argv else 0x300000)
DAMAGE_MASK = 0x30 << 32 if "--beyond" in sys.argv else WRITE_OFFSET ^ OTHER_OFFSET
FIELD_SIZE = 8


def run_case():
    with start_manual_cluster({"journal.sync": "false"}) as cluster:
        cluster.create_volume(VOLUME)
        process_ids = [cluster.get_process_id(node) for node in (*CONTROLLERS, *WATCHDOGS)]
        with Gateway(cluster, [VOLUME]) as gateway:
            handle = gateway.connect(VOLUME)
            handle.pwrite(OLD_DATA, OTHER_OFFSET)
            cluster.wait_for_pools(OWNER, journal_used_bytes=0)
            limit_checkpoints(cluster, "pair0", "1")  # The next write must stay in the journal.
            handle.pwrite(b"n" * BLOCK_SIZE, WRITE_OFFSET)
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            gateway.process.kill()
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
        limit_checkpoints(cluster, "pair0", "0")
        get_journal_path(cluster, PARTNER).unlink()
        journal = JournalFile(get_journal_path(cluster, OWNER))
        offset = journal.find_last_write(WRITE_OFFSET, BLOCK_SIZE)
        if not IS_CONTROL:
            offset += VOLUME_OFFSET_FIELD_OFFSET - HEADER_FORMAT.size
        value = int.from_bytes(journal.read_bytes(offset, FIELD_SIZE), "little") ^ DAMAGE_MASK
        journal.write_bytes(offset, value.to_bytes(FIELD_SIZE, "little"))
        cluster.run_dev("start", OWNER)
        wait_until(lambda: "--accept-data-loss" in cluster.get_pool()["reason"]
                   or "--from-disk-log" in cluster.get_pool()["reason"], "the pool reports a loss")
        cluster.run("takeover", OWNER, "--accept-data-loss", expected_status=None)
        if (pool := wait_for_online_pool(cluster, 15))["state"] != "online":
            return True, f"the pool stays offline: {pool['reason']}"
        is_intact = read_volume(cluster, BLOCK_SIZE, OTHER_OFFSET) == OLD_DATA
        return not is_intact, f"the checkpointed block at {OTHER_OFFSET} is intact: {is_intact}"


run_script(run_case)
