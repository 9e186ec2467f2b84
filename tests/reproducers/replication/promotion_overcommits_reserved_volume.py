# Extended: it fills a pool in real time, and a simulation covers the bug.
"""A promotion resumes reservations that do not fit, and all writes of the pool then stop.

Two replicas are reserved, which takes no space. A thin volume fills their pool. They are promoted,
and their host writes them. The pool uses over twice its capacity, until no segment is free.
Checkpoints fail, and every write of every volume waits, without ENOSPC. Purging the thin volume
does not help, and neither does a restart.

With --single there is one replica, and eight shelves, whose disks have less spare space.
--control leaves the replicas thin, so their writes get ENOSPC.
"""

import os
import sys

import nbd

from harness.attachment import Attachment, write_ranges
from harness.cluster import STALL_TOLERANT_SETTINGS
from harness.reproducer import IS_CONTROL, enter_cluster, run_scenario
from harness.script_sites import start_replication, start_site, try_command, write_volume
from harness.sites import connect_sites
from harness.units import MIB

IS_SINGLE = "--single" in sys.argv
POOL_SIZE = (512 if IS_SINGLE else 128) * MIB
VOLUME_SIZE = POOL_SIZE * 15 // 16
REPLICAS = ("data",) if IS_SINGLE else ("data", "log")
REQUEST_SIZE = 256 * 1024
STALL_TIMEOUT_SECONDS = 20


def has_stalled(cluster, name, length):
    """Write the first length bytes of a volume. An error such as ENOSPC is no stall."""
    ranges = ((offset, os.urandom(REQUEST_SIZE)) for offset in range(0, length, REQUEST_SIZE))
    attachment = Attachment(cluster, name)
    try:
        count, is_complete = write_ranges(attachment.handle, ranges, STALL_TIMEOUT_SECONDS, 4)
    except nbd.Error as error:
        print(f"{name}: {error}")
        return False
    finally:
        attachment.close()
    print(f"{name}: {count * REQUEST_SIZE // MIB} of {length // MIB} MiB were written")
    return not is_complete


def run_case(stack, directory):
    east = start_site(stack, directory)
    west = enter_cluster(stack, directory, "--base-port", 8600, "--shelves", 8 if IS_SINGLE else 3,
                         pool_size=str(POOL_SIZE), settings=STALL_TOLERANT_SETTINGS)
    connect_sites(east, "east", west, "west")
    for name in REPLICAS:
        east.create_volume(name, VOLUME_SIZE)
    start_replication(east, west, *REPLICAS)
    for name in () if IS_CONTROL else REPLICAS:
        if not try_command(west, "volume", "reserve", name):
            return False, "the reservation is refused"
    west.run("volume", "create", "other", "--size", VOLUME_SIZE, "--beside", "data")
    try:
        write_volume(west, "other", os.urandom(VOLUME_SIZE))
    except nbd.Error as error:
        return False, f"the reservation holds for a replica: {error}"
    if not try_command(west, "replication", "promote", "records"):
        return False, "the promotion is refused"
    if not any(has_stalled(west, name, VOLUME_SIZE) for name in REPLICAS):
        return False, "every write is answered"
    try_command(west, "volume", "delete", "other", "--purge")
    is_permanent = has_stalled(west, "data", MIB)
    try_command(west, "status")
    return True, (f"no write was answered for {STALL_TIMEOUT_SECONDS} s; "
                  f"also after a purge of the thin volume: {is_permanent}")


run_scenario(run_case)
