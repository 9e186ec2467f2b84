"""With a shelf down, new data has parity at any fill level.

`capacity` is raised from 64M to 140M without `disk grow`. The pool is filled to 95%, or until
it refuses a write. One shelf stops, and a host overwrites its data.

--control runs `disk grow` after the restart.
"""

import errno
import os
import random

import nbd

from harness.attachment import Attachment, write_bytes
from harness.cluster import SHELVES
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.units import MIB

SIZE_MIB = 133


def fill_volume(gateway):
    """Return the number of MiB that the pool has accepted."""
    for index in range(SIZE_MIB):
        try:
            write_bytes(gateway.handle, os.urandom(MIB), index * MIB)
        except nbd.Error as error:
            if IS_CONTROL or error.errnum != errno.ENOSPC:
                raise
            return index
    return SIZE_MIB


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, pool_size="64M", journal_size="16M")
        cluster.edit_config("^data_disk_size = .*\n", "")
        cluster.edit_config("^capacity = .*", 'capacity = "140M"', 1)
        if cluster.run("rolling-restart", "--timeout", "15s", expected_status=None).returncode != 0:
            return False, "the change was refused"
        if IS_CONTROL:
            cluster.run("disk", "grow")
        cluster.create_volume("images", f"{SIZE_MIB}M")
        gateway = Attachment(cluster, "images")
        written_mib = fill_volume(gateway)
        cluster.wait_for_checkpoint()
        cluster.stop_node(SHELVES[2])
        for index in random.Random(1).choices(range(written_mib * 16), k=3000):
            write_bytes(gateway.handle, os.urandom(MIB // 16), index * MIB // 16)
        cluster.wait_for_checkpoint()
        size_bytes = cluster.get_pool()["unprotected_bytes"] or 0
        return size_bytes > 0, f"{size_bytes / MIB:.1f} MiB have no parity"


run_script(check_case)
