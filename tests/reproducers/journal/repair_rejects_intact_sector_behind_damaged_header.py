"""A damaged journal sector is repaired from a partner that holds that sector intact.

Without journal.sync, one bit flips in a sector of the last write in the owner's journal, and one in
that record's header in the partner's. The owner rejects the partner's intact sector because no
adjacent header matches, and declares the sector lost.

--control leaves the partner's header intact.
"""

import os
import time

import nbd

from harness.gateway import Gateway
from harness.journal_file import JournalFile
from harness.log_damage import OWNER, PARTNER, VOLUME, WRITE_OFFSET, get_journal_path
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster

MIB = 1 << 20
WRITE_SIZE = 65536
LSN_DISTANCE = 56  # From the header's LSN to the payload.


def is_data_readable(handle, expected_data):
    try:
        return handle.pread(WRITE_SIZE, WRITE_OFFSET) == expected_data
    except nbd.Error:
        return False


def run_case():
    with start_manual_cluster({"journal.sync": "false", "checkpoint.interval": "1h"}) as cluster:
        cluster.create_volume(VOLUME)
        owner, partner = (JournalFile(get_journal_path(cluster, name)) for name in (OWNER, PARTNER))
        data = os.urandom(WRITE_SIZE)
        with Gateway(cluster, [VOLUME]) as gateway:
            handle = gateway.connect(VOLUME)
            handle.pwrite(data, WRITE_OFFSET)
            payload_offset = owner.find_last_write(WRITE_OFFSET, WRITE_SIZE)
            if not IS_CONTROL:
                partner.flip_bit(payload_offset - LSN_DISTANCE)
            owner.flip_bit(payload_offset + WRITE_SIZE // 2)
            results = [is_data_readable(handle, data)]
            for _ in range(16):  # Fills the journal, which forces a checkpoint.
                handle.pwrite(os.urandom(MIB), 8 * MIB)
            time.sleep(10)
            results.append(is_data_readable(handle, data))
            return not all(results), f"readable at once, and 10 s after a checkpoint: {results}"


run_script(run_case)
