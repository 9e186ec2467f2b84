# Extended: it takes about a minute.
"""Reads do not wait for a full journal.

Case: an NVMe host writes a sector of a shared volume, and sends no further command. Slow data disks
let another volume fill the journal. The sessions of an operator's `volume delete` commands then use
up the journal's reserve. A read of that sector needs an ObservedRange record, and waits for space.

--control runs no such command.
"""

import contextlib
import subprocess
import time

import nbd

from harness.cluster import SHELF_LOG_SETTINGS, SHELVES
from harness.gateway import Gateway
from harness.log_damage import OWNER, VOLUME
from harness.nvme_initiator import SUCCESS, NvmeInitiator, get_namespace_id
from harness.reproducer import IS_CONTROL, run_script, start_manual_cluster
from harness.units import BLOCK_SIZE, SECTOR_SIZE

MAX_PAUSE_SECONDS = 15
STALL_SECONDS = 3
FILL_WRITE_SIZE = 2 * BLOCK_SIZE
MAX_COMMAND_COUNT = 40
LAST_BLOCK_COUNT = 4


def wait_for_reply(handle, cookie, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return False
        handle.poll(100)
    return True


def fill_journal(handle):
    buffer = nbd.Buffer.from_bytearray(bytearray(b"w" * FILL_WRITE_SIZE))
    offset = 0
    while wait_for_reply(handle, handle.aio_pwrite(buffer, offset), STALL_SECONDS):
        offset += FILL_WRITE_SIZE


def delete_absent_volume(cluster):
    with contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run(cluster.make_command("volume", "delete", "absent"),
                       capture_output=True, timeout=STALL_SECONDS)


def use_journal_reserve(cluster):
    """Return the number of commands that were run. Each takes one block, or waits for it."""
    for command_count in range(MAX_COMMAND_COUNT):
        pool = cluster.get_pool()
        free_bytes = pool["journal_size_bytes"] - pool["journal_used_bytes"]
        if free_bytes < LAST_BLOCK_COUNT * BLOCK_SIZE:
            for _ in range(LAST_BLOCK_COUNT):
                delete_absent_volume(cluster)
            return command_count + LAST_BLOCK_COUNT
        delete_absent_volume(cluster)
    raise AssertionError(f"the journal still has {free_bytes} free bytes")


def run_case():
    # Only the disk log pads each command to a block.
    with start_manual_cluster(SHELF_LOG_SETTINGS, journal_size="8M") as cluster:
        cluster.create_volume("bulk")
        cluster.run("volume", "create", VOLUME, "--size", "4M", "--controller", OWNER, "--shared")
        host = NvmeInitiator(cluster, "db1")
        cluster.run("volume", "map", VOLUME, "db1", "--allow-duplicate-writes")
        namespace_id = get_namespace_id(cluster, VOLUME)
        path = host.connect_path(OWNER)
        with (Gateway(cluster, [VOLUME], "--read-only") as reader,
              Gateway(cluster, ["bulk"]) as writer):
            read_handle, write_handle = reader.connect(VOLUME), writer.connect("bulk")
            read_handle.pread(SECTOR_SIZE, 0)
            assert path.write_sector(namespace_id, b"A") == SUCCESS
            cluster.run_dev("throttle", *SHELVES, "--rate", "1K")
            fill_journal(write_handle)
            command_count = 0 if IS_CONTROL else use_journal_reserve(cluster)
            cookie = read_handle.aio_pread(nbd.Buffer(SECTOR_SIZE), 0)
            has_reply = wait_for_reply(read_handle, cookie, MAX_PAUSE_SECONDS)
            cluster.run_dev("throttle", *SHELVES, "--rate", "0")
        outcome = "completed" if has_reply else f"waited for over {MAX_PAUSE_SECONDS} s"
        return not has_reply, f"after {command_count} commands the read {outcome}"


run_script(run_case)
