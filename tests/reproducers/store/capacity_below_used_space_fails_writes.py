"""A controller refuses an unusable cluster file.

A pool of 512M holds a reserved volume of 128 MiB and an unreserved one with 64 MiB of data. The
cluster file's `capacity` becomes 51M, a typing error. `rolling-restart` succeeds. A host's write to
a hole gets ENOSPC, and the reserved volume's
writes are slowed to 512 KiB per checkpoint.

--control keeps the capacity.
"""

import os
import time

import nbd

from harness.attachment import Attachment, write_bytes
from harness.cluster import get_output
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.units import MIB


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, pool_size="512M", journal_size="32M")
        cluster.create_volume("reserved", "128M", options=["--reserve"])
        cluster.create_volume("records", "128M")
        gateway, reserved_gateway = Attachment(cluster, "records"), Attachment(cluster, "reserved")
        write_bytes(gateway.handle, os.urandom(64 * MIB))
        if not IS_CONTROL:
            cluster.edit_config("^capacity = .*", 'capacity = "51M"', 1)
        result = cluster.run("rolling-restart", "--timeout", "15s", expected_status=None)
        print(f"rolling-restart exits with {result.returncode}: {get_output(result)}")
        error_name = None
        try:
            write_bytes(gateway.handle, os.urandom(MIB), 100 * MIB)
        except nbd.Error as error:
            error_name = error.errno
        start_time = time.monotonic()
        write_bytes(reserved_gateway.handle, os.urandom(32 * MIB))
        return error_name is not None, (
            f"the write to a hole ends with {error_name or 'success'}; 32 MiB to the reserved "
            f"volume take {time.monotonic() - start_time:.1f} s")


run_script(check_case)
