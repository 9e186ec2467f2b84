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

from operator_support import IS_CONTROL, MIB, Cluster, run_case


def check_case():
    with Cluster() as cluster:
        cluster.start(pool_size="512M")
        cluster.create_volume("reserved", "128M", "--reserve")
        cluster.create_volume("records", "128M")
        gateway, reserved_gateway = cluster.attach("records"), cluster.attach("reserved")
        gateway.write_bytes(os.urandom(64 * MIB))
        if not IS_CONTROL:
            cluster.edit_config("^capacity = .*", 'capacity = "51M"', 1)
        result = cluster.run("rolling-restart", "--timeout", "15s", check=False)
        print(f"rolling-restart exits with {result.returncode}: {result.output}")
        error_name = None
        try:
            gateway.write_bytes(os.urandom(MIB), 100 * MIB)
        except nbd.Error as error:
            error_name = error.errno
        start_time = time.monotonic()
        reserved_gateway.write_bytes(os.urandom(32 * MIB))
        return error_name is not None, (
            f"the write to a hole ends with {error_name or 'success'}; 32 MiB to the reserved "
            f"volume take {time.monotonic() - start_time:.1f} s")


run_case(check_case)
