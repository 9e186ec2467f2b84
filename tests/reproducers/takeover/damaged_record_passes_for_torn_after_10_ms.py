# Extended: it depends on real time, and tests/unit/simulator covers the bug.
"""In a quiet pool, a damaged record passes for a torn one for 100 ms, and not for 10 ms.

docs/guarantees.md says that a record that is damaged in both local logs leaves the pool offline,
and that only one "of the last 10 ms passes for a torn one".

Trigger: default settings. A write is acknowledged, and both controllers lose power 50 ms later. One
byte of its data is damaged in both local logs.

Effect: the pool is online without a command, and the write is lost.

Cause: the log's header gets the committed position only in LocalLog::write_records(), which
Replicator::advance_commit() (src/ha/mirror/replicator.cc) does not call. Without a further
request, the next call, and the next message to the partner, are those of handle_tick(), up to
detection.heartbeat_interval later.

--control waits 300 ms instead of 50 ms.
"""

import os
import signal
import struct
import time

from harness.attachment import Attachment
from harness.cluster import CONTROLLERS, POOL, STALL_TOLERANT_SETTINGS, WATCHDOGS
from harness.journal_file import JournalFile
from harness.machines import change_boot_id
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE, MIB
from harness.waiting import poll_until

DELAY_SECONDS = 0.3 if IS_CONTROL else 0.05
MAX_WRITE_COUNT = 1 if IS_CONTROL else 20
NEW_BLOCK = b"n" * BLOCK_SIZE
HEADER_OFFSET_FIELD = 48  # Of the committed position in a local log's header.


def is_stated_as_committed(log, volume_offset):
    (committed_offset,) = struct.unpack("<Q", log.read_bytes(HEADER_OFFSET_FIELD, 8))
    return committed_offset >= log.find_last_write(volume_offset, BLOCK_SIZE)


def run_case():
    with start_manual_cluster(STALL_TOLERANT_SETTINGS) as cluster:
        attachment = Attachment(cluster, cluster.create_volume("data"))
        cluster.wait_for_pools(log_location="controllers")
        cluster.run_dev("kill", *WATCHDOGS)
        process_ids = [cluster.get_process_id(name) for name in CONTROLLERS]
        logs = [JournalFile(cluster.directory / name / f"{POOL}.log") for name in CONTROLLERS]
        journal_paths = [cluster.directory / name / "journal" for name in CONTROLLERS]
        # About half of the writes have no heartbeat within 50 ms.
        for index in range(MAX_WRITE_COUNT):
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
            time.sleep(0.43)
            old_journals = [path.read_bytes() for path in journal_paths]
            volume_offset = (index + 1) * MIB
            attachment.handle.pwrite(NEW_BLOCK, volume_offset)
            time.sleep(DELAY_SECONDS)
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            if not any(is_stated_as_committed(log, volume_offset) for log in logs):
                break
        cluster.run_dev("kill", *CONTROLLERS)
        attachment.process.kill()
        for path, contents, log in zip(journal_paths, old_journals, logs):
            path.write_bytes(contents)
            log.write_bytes(offset := log.find_last_write(volume_offset, BLOCK_SIZE) + 1000,
                            bytes([log.read_bytes(offset, 1)[0] ^ 0xFF]))
        change_boot_id(cluster)
        cluster.run_dev("start", *CONTROLLERS, *WATCHDOGS)
        if not poll_until(lambda: cluster.get_pool()["state"] == "online", 10, 0.2):
            return False, f"the pool is offline: {cluster.get_pool()['reason']}"
        with Attachment(cluster, "data", "--read-only") as handle:
            is_lost = handle.pread(BLOCK_SIZE, volume_offset) != NEW_BLOCK
        return is_lost, (f"the pool is online, and the write of {DELAY_SECONDS} s before the "
                         f"power loss is {'lost' if is_lost else 'intact'}")


if __name__ == "__main__":
    run_script(run_case, attempt_count=3)
