"""An acknowledged write can always be checkpointed, and layout changes are refused.

The cluster file states no data_disk_size, like the example in docs/configuration.md. The operator
raises `capacity` from 64M to 256M, and runs `rolling-restart` as `status` advises. Nothing is
refused, no alert covers the state, and `status` warns only about parity after a shelf failure. At
about 60% of the new capacity the disks are physically full: checkpoints fail, and every write of
the pool hangs, also those of a reserved volume.

--control runs `disk grow` after the restart.
"""

import os
import threading
import time

import nbd

from harness.attachment import Attachment
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.units import MIB


def write_volume(gateway, size_mib, progress):
    try:
        for index in range(size_mib):
            gateway.handle.pwrite(os.urandom(MIB), index * MIB)
            progress["time"] = time.monotonic()
    except nbd.Error as error:
        progress["error"] = error.errno


def is_write_stalled(gateway, size_mib):
    progress = {"time": time.monotonic()}
    thread = threading.Thread(target=write_volume, args=(gateway, size_mib, progress), daemon=True)
    thread.start()
    while thread.is_alive() and time.monotonic() - progress["time"] < 20:
        thread.join(0.2)
    return thread.is_alive()


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, pool_size="64M", journal_size="16M")
        cluster.edit_config("^data_disk_size = .*\n", "")
        cluster.create_volume("reserved", "8M", options=["--reserve"])
        cluster.edit_config("^capacity = .*", 'capacity = "256M"', 1)
        if cluster.run("rolling-restart", "--timeout", "10s", expected_status=None).returncode != 0:
            return False, "the change was refused"
        if IS_CONTROL:
            cluster.run("disk", "grow")
        print(cluster.run("status").stdout.split("\n\n")[-1])
        cluster.create_volume("images", "220M")
        reserved_gateway = Attachment(cluster, "reserved")
        if not is_write_stalled(Attachment(cluster, "images"), 220):
            return False, "every write was answered"
        pool = cluster.get_pool()
        return (
            True,
            (
                f"writes hang at {pool['used_bytes'] // MIB} of 256 MiB "
                f"({pool['checkpoint_obstacle']}); the reserved volume hangs too: "
                f"{is_write_stalled(reserved_gateway, 8)}"
            ),
        )


run_script(check_case)
