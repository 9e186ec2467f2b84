# Extended: it writes over 1 GiB.
"""Hosts get as much of `capacity` as the devices hold, with the parity reserve.

docs/devices.md lets a new pool have a `capacity` above its devices, and says that hosts get what
the devices hold according to docs/shelves.md#space, whose figures include the reserve for parity
with a shelf down. Hosts get that reserve too. When the pool is full and one shelf is down, new data
has no parity at all, so one damaged sector gives a host EIO. `status` advises `disk grow`, which is
refused.

Cause: LogStore::get_max_capacity_bytes() (src/store/log/log_store.cc) and get_max_width()
(src/store/log/space_policy.cc) take a pool whose capacity never had the reserve for one of
release 0.1.0, which may use it up and write without parity.

--control sets a capacity that the devices hold with the reserve.
"""
import os

import nbd

from harness.attachment import Attachment, write_ranges
from harness.cluster import get_output
from harness.device_shelves import start_device_cluster
from harness.reproducer import IS_CONTROL, SetupError, run_script
from harness.units import MIB

DEVICE_SIZE_MIB = 300
CAPACITY = "550M" if IS_CONTROL else "2G"


def fill_pool(handle):
    """Write until ENOSPC, and return the number of MiB."""
    for index in range(handle.get_size() // MIB):
        try:
            handle.pwrite(os.urandom(MIB), index * MIB)
        except nbd.Error as error:
            if error.errno != "ENOSPC":
                raise
            return index
    raise SetupError("the pool did not become full")


def main():
    with start_device_cluster(3 * [(DEVICE_SIZE_MIB, DEVICE_SIZE_MIB)], CAPACITY) as cluster:
        handle = Attachment(cluster, cluster.create_volume("data", "2G")).handle
        size_mib = fill_pool(handle)
        print(get_output(cluster.run("disk", "grow", expected_status=None)))
        cluster.run_dev("kill", "pair0-shelf1")
        writes = ((index * MIB, os.urandom(MIB)) for index in range(size_mib))
        if not write_ranges(handle, writes, timeout=30, queue_depth=4)[1]:
            return True, "the overwrites stalled"
        cluster.wait_for_checkpoint()
        unprotected_bytes = cluster.get_pool()["unprotected_bytes"]
        return (unprotected_bytes > 0,
                f"hosts got {size_mib} MiB of {6 * DEVICE_SIZE_MIB} MiB of devices; with one shelf "
                f"down, {unprotected_bytes} bytes have no parity")


run_script(main)
