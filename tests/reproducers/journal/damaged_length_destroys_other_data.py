"""An accepted loss of the last write changes no other range.

With journal.sync off, both controllers crash, and the partner's journal is lost. One byte of the
length in the header of the owner's last record is damaged, so that 4 KiB becomes 196 KiB.
`takeover --accept-data-loss` trusts that header, and makes the 48 blocks after the write
unreadable, whose data was checkpointed before.

--control damages one byte of the record's payload instead.
"""

import os
import signal

import nbd

from harness.cluster import CONTROLLERS, WATCHDOGS
from harness.gateway import Gateway
from harness.journal_file import HEADER_FORMAT, LENGTH_FIELD_OFFSET, JournalFile
from harness.log_damage import (OWNER, PARTNER, VOLUME, WRITE_OFFSET, get_journal_path,
                                wait_for_online_pool)
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE
from harness.waiting import wait_until

OLD_DATA = b"o" * BLOCK_SIZE
OTHER_OFFSETS = [WRITE_OFFSET + index * BLOCK_SIZE for index in range(1, 65)]
LENGTH_BYTE_INDEX = 2
DAMAGE_MASK = 0x03  # Recovery recognizes a single flipped bit.


def is_block_intact(handle, offset):
    try:
        return handle.pread(BLOCK_SIZE, offset) == OLD_DATA
    except nbd.Error:
        return False


def run_case():
    with start_manual_cluster({"journal.sync": "false", "checkpoint.interval": "3s"}) as cluster:
        cluster.create_volume(VOLUME)
        process_ids = [cluster.get_process_id(node) for node in (*CONTROLLERS, *WATCHDOGS)]
        with Gateway(cluster, [VOLUME]) as gateway:
            handle = gateway.connect(VOLUME)
            handle.pwrite(OLD_DATA * len(OTHER_OFFSETS), OTHER_OFFSETS[0])
            cluster.wait_for_pools(OWNER, journal_used_bytes=0)
            handle.pwrite(b"n" * BLOCK_SIZE, WRITE_OFFSET)
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            gateway.process.kill()
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS)
        get_journal_path(cluster, PARTNER).unlink()
        journal = JournalFile(get_journal_path(cluster, OWNER))
        offset = journal.find_last_write(WRITE_OFFSET, BLOCK_SIZE)
        if not IS_CONTROL:
            offset += LENGTH_FIELD_OFFSET + LENGTH_BYTE_INDEX - HEADER_FORMAT.size
        journal.write_bytes(offset, bytes([journal.read_bytes(offset, 1)[0] ^ DAMAGE_MASK]))
        cluster.run_dev("start", OWNER)
        wait_until(lambda: "--accept-data-loss" in cluster.get_pool()["reason"]
                   or "--from-disk-log" in cluster.get_pool()["reason"], "the pool reports a loss")
        cluster.run("takeover", OWNER, "--accept-data-loss", expected_status=None)
        pool = wait_for_online_pool(cluster, 15)
        assert pool["state"] == "online", pool["reason"]
        with Gateway(cluster, [VOLUME], "--read-only") as gateway:
            handle = gateway.connect(VOLUME)
            lost_count = sum(not is_block_intact(handle, offset) for offset in OTHER_OFFSETS)
        return lost_count > 0, f"{lost_count} checkpointed blocks after the write are lost"


run_script(run_case)
