"""A raised capacity counts only as far as installed disks hold it.

The operator raises data_disks_per_shelf and capacity in one edit of the cluster file. Before
`disk add`, one shelf restarts and creates its new files, and the controllers restart. The owner
counts each slot that one shelf has as three disks, so it offers the new capacity, and a volume of
that size can be reserved. When the disks of the other two shelves are full, checkpoints fail, and
the writes of every volume wait without a limit.

--control does not restart the shelf. The reservation is then refused, and the writes get ENOSPC.
"""

import os
import time

import nbd

from harness.attachment import Attachment
from harness.cluster import CONTROLLERS
from harness.reproducer import IS_CONTROL, make_cluster, run_script, start_with_sync
from harness.units import MIB
from harness.waiting import wait_until

VOLUME_SIZE_MIB = 170
WRITE_TIMEOUT_SECONDS = 20


def write_with_timeout(gateway, contents, offset):
    cookie = gateway.handle.aio_pwrite(contents, offset)
    deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
    try:
        while not gateway.handle.aio_command_completed(cookie):
            if time.monotonic() > deadline:
                return "timeout"
            gateway.handle.poll(100)
    except nbd.Error as error:
        return error.errno
    return "ok"


def check_case():
    with make_cluster() as cluster:
        start_with_sync(cluster, pool_size="48M", journal_size="8M")
        cluster.create_volume("data", f"{VOLUME_SIZE_MIB}M")
        cluster.wait_for_checkpoint()
        cluster.edit_config("^capacity = .*", 'capacity = "180M"', count=1)
        cluster.edit_config("^data_disks_per_shelf = .*", "data_disks_per_shelf = 8", count=1)
        if not IS_CONTROL:
            cluster.stop_node("pair0-shelf0")
            cluster.run_dev("start", "pair0-shelf0")
        for name in CONTROLLERS:
            cluster.run("takeover", name)
            cluster.stop_node(name)
            cluster.run_dev("start", name)
            cluster.run("giveback", name)
        wait_until(lambda: cluster.get_pool()["mirror_state"] == "in_sync", "the mirror is in sync")
        is_reserved = cluster.run("volume", "reserve", "data", expected_status=None).returncode == 0
        gateway = Attachment(cluster, "data")
        for index in range(VOLUME_SIZE_MIB):
            outcome = write_with_timeout(gateway, os.urandom(MIB), index * MIB)
            if outcome != "ok":
                break
        pool = cluster.get_pool()
        return (
            outcome == "timeout" or (is_reserved and outcome != "ok"),
            f"reserved: {is_reserved}; the write at {index} MiB: {outcome}; degraded_bytes: "
            f"{pool['degraded_bytes']}; checkpoint_obstacle: {pool['checkpoint_obstacle']!r}",
        )


run_script(check_case)
