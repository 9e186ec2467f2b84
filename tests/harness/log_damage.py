"""One acknowledged write, followed by power losses and by damage to journals and log disks."""

import os
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path
from typing import Callable, Iterable, Optional, Sequence

import nbd

from harness.cluster import CONTROLLERS, SHELF_LOG_SETTINGS, SHELVES, WATCHDOGS, Cluster, JsonObject
from harness.gateway import Gateway
from harness.reproducer import Verdict, start_manual_cluster
from harness.units import BLOCK_SIZE, SECTOR_SIZE

OWNER, PARTNER = CONTROLLERS
VOLUME = "records"
WRITE_OFFSET = (1 << 20) + 7 * BLOCK_SIZE
BOOT_ID_OFFSET = 32  # In the header of a journal region.
VOLUME_OFFSET_POSITION = 40  # In the header of a journal record.


def wait_for_online_pool(cluster: Cluster, timeout_seconds: float) -> JsonObject:
    """Return the status of the home pool of OWNER, once it is online or after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while (pool := cluster.get_pool())["state"] != "online" and time.monotonic() < deadline:
        time.sleep(0.2)
    return pool


def copy_path(source: Path, destination: Path) -> None:
    """Replace the file or directory destination with a sparse copy of source."""
    if destination.is_dir():
        shutil.rmtree(destination)
    subprocess.run(
        ["cp", "-a", "--sparse=always", "--remove-destination", source, destination], check=True
    )


def get_journal_path(cluster: Cluster, controller: str) -> Path:
    return cluster.directory / controller / "journal"


def save_journals(cluster: Cluster) -> None:
    for controller in CONTROLLERS:
        path = get_journal_path(cluster, controller)
        copy_path(path, path.with_suffix(".saved"))


def restore_journal(cluster: Cluster, controller: str, is_rebooted: bool) -> None:
    """Undo the changes since save_journals(). With is_rebooted, this models a power loss."""
    path = get_journal_path(cluster, controller)
    copy_path(path.with_suffix(".saved"), path)
    if is_rebooted:
        with path.open("r+b") as file:
            for region_offset in (0, path.stat().st_size // 2):
                os.pwrite(file.fileno(), b"old boot", region_offset + BOOT_ID_OFFSET)


def write_and_pause_nodes(cluster: Cluster, old_data: bytes, new_data: bytes, nodes: Sequence[str],
                          before_write: Callable[[Cluster], None] = save_journals) -> None:
    """Write old_data and checkpoint it.

    Write new_data, and stop nodes as soon as it is acknowledged.
    """
    process_ids = [cluster.get_process_id(node) for node in nodes]
    with Gateway(cluster, [VOLUME]) as gateway:
        handle = gateway.connect(VOLUME)
        handle.pwrite(old_data, WRITE_OFFSET)
        time.sleep(2.5)
        before_write(cluster)
        handle.pwrite(new_data, WRITE_OFFSET)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        gateway.process.kill()


def find_last_write(cluster: Cluster, length: int) -> dict[str, tuple[Path, int]]:
    """Return {shelf: (path, file offset of the record)} for the log disks with the last write."""
    fields = struct.pack("<QI", WRITE_OFFSET, length)
    locations = {}
    for shelf in SHELVES:
        path = cluster.directory / shelf / f"{OWNER}-pool0-log.disk"
        locations[shelf] = (path, path.read_bytes().rfind(fields) - VOLUME_OFFSET_POSITION)
    last_offset = max(offset for _, offset in locations.values())
    locations = {shelf: value for shelf, value in locations.items() if value[1] == last_offset}
    assert last_offset > 0 and len(locations) >= 2, f"the write is at {locations}"
    return locations


def overwrite_file_range(path: Path, offset: int, data: bytes) -> None:
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), data, offset)
        os.fsync(file.fileno())


def read_volume(cluster: Cluster, length: int, offset: int = WRITE_OFFSET,
                volume: str = VOLUME) -> Optional[bytes]:
    """Return the data, or None after a read error."""
    with Gateway(cluster, [volume], "--read-only") as gateway:
        try:
            return bytes(gateway.connect(volume).pread(length, offset))
        except nbd.Error:
            return None


def check_acknowledged_write(cluster: Cluster, expected_data: bytes,
                             timeout_seconds: float = 15) -> Verdict:
    """Return (has_bug, message). An offline pool and a read error are safe refusals."""
    pool = wait_for_online_pool(cluster, timeout_seconds)
    if pool["state"] != "online":
        return False, f"the pool stays {pool['state']}: {pool['reason']}"
    data = read_volume(cluster, len(expected_data))
    if data is None:
        return False, "the read fails with an error"
    return (
        data != expected_data,
        (
            f"the pool is online on {pool['current_owner']} and returns "
            f"{data[:4]!r}; the acknowledged write was {expected_data[:4]!r}"
        ),
    )


def check_write_after_log_damage(length: int, list_damaged_sectors: Callable[[int], Iterable[int]],
                                 requires_repair: bool = False) -> Verdict:
    """Cut all power after a write of length bytes, and return check_acknowledged_write().

    list_damaged_sectors(disk_index) returns the indexes of the record's sectors to overwrite.
    With requires_repair, an offline pool and a read error are bugs too.
    """
    with start_manual_cluster(SHELF_LOG_SETTINGS) as cluster:
        cluster.create_volume(VOLUME)
        nodes = (*CONTROLLERS, *WATCHDOGS, *SHELVES)
        write_and_pause_nodes(cluster, b"o" * length, b"n" * length, nodes)
        cluster.run_dev("kill", *WATCHDOGS, *CONTROLLERS, *SHELVES)
        for controller in CONTROLLERS:
            restore_journal(cluster, controller, is_rebooted=True)
        for disk_index, (path, offset) in enumerate(find_last_write(cluster, length).values()):
            for index in list_damaged_sectors(disk_index):
                sector_offset = (offset // SECTOR_SIZE + index) * SECTOR_SIZE
                overwrite_file_range(path, sector_offset, os.urandom(SECTOR_SIZE))
        cluster.run_dev("start", *reversed(nodes))
        if requires_repair:
            pool = wait_for_online_pool(cluster, 30)
            if pool["state"] != "online":
                return True, f"the pool stays {pool['state']}: {pool['reason']}"
            if read_volume(cluster, length) is None:
                return True, "the read fails with an error"
        return check_acknowledged_write(cluster, b"n" * length)
