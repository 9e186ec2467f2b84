"""Cluster set-up, fault injection and exit statuses that the scripts of this directory share."""

import contextlib
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import nbd

from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS, Cluster
from harness.gateway import Gateway

BINARY = Path(os.environ.get("PAIRSTORE_BINARY", "build/pairstore")).resolve()
IS_CONTROL = "--control" in sys.argv
OWNER, PARTNER = CONTROLLERS
VOLUME = "records"
BLOCK_SIZE = 4096
SECTOR_SIZE = 512
WRITE_OFFSET = (1 << 20) + 7 * BLOCK_SIZE
BOOT_ID_OFFSET = 32  # In the header of a journal region.
VOLUME_OFFSET_POSITION = 40  # In the header of a journal record.
NAMESPACE_VARIABLE = "KNOWN_CASE_IN_NAMESPACE"


@contextlib.contextmanager
def start_cluster(settings=None, pair_count=1, pool_size="128M", journal_size="16M"):
    """Yield a local cluster with journal.sync, in a temporary directory."""
    with tempfile.TemporaryDirectory(prefix="pairstore-") as directory:
        with Cluster(Path(directory) / "cluster", binary=BINARY) as cluster:
            cluster.start(
                "--pairs",
                pair_count,
                pool_size=pool_size,
                journal_size=journal_size,
                settings={
                    "journal.sync": "true",
                    "giveback.automatic": "false",
                    **(settings or {}),
                },
            )
            cluster.wait_for_pools(takeover_possible=True)
            try:
                yield cluster
            finally:
                if destination := os.environ.get("PAIRSTORE_LOG_DIRECTORY"):
                    shutil.copytree(cluster.directory / "log", destination, dirs_exist_ok=True)


def get_pool(cluster):
    return cluster.get_pools(OWNER)[0]


def wait_for_online_pool(cluster, timeout_seconds):
    """Return the status of the home pool of OWNER, once it is online or after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while (pool := get_pool(cluster))["state"] != "online" and time.monotonic() < deadline:
        time.sleep(0.2)
    return pool


def copy_path(source, destination):
    """Replace the file or directory destination with a sparse copy of source."""
    if destination.is_dir():
        shutil.rmtree(destination)
    subprocess.run(
        ["cp", "-a", "--sparse=always", "--remove-destination", source, destination], check=True
    )


def get_journal_path(cluster, controller):
    return cluster.directory / controller / "journal"


def save_journals(cluster):
    for controller in CONTROLLERS:
        path = get_journal_path(cluster, controller)
        copy_path(path, path.with_suffix(".saved"))


def restore_journal(cluster, controller, is_rebooted):
    """Undo the changes since save_journals(). With is_rebooted, this models a power loss."""
    path = get_journal_path(cluster, controller)
    copy_path(path.with_suffix(".saved"), path)
    if is_rebooted:
        with path.open("r+b") as file:
            for region_offset in (0, path.stat().st_size // 2):
                os.pwrite(file.fileno(), b"old boot", region_offset + BOOT_ID_OFFSET)


def write_and_pause_nodes(cluster, old_data, new_data, nodes, before_write=save_journals):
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


def find_last_write(cluster, length):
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


def overwrite_file_range(path, offset, data):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), data, offset)
        os.fsync(file.fileno())


def read_volume(cluster, length, offset=WRITE_OFFSET, volume=VOLUME):
    """Return the data, or None after a read error."""
    with Gateway(cluster, [volume], "--read-only") as gateway:
        try:
            return bytes(gateway.connect(volume).pread(length, offset))
        except nbd.Error:
            return None


def check_acknowledged_write(cluster, expected_data, timeout_seconds=15):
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


def check_write_after_log_damage(length, list_damaged_sectors, requires_repair=False):
    """Cut all power after a write of length bytes, and return check_acknowledged_write().

    list_damaged_sectors(disk_index) returns the indexes of the record's sectors to overwrite.
    With requires_repair, an offline pool and a read error are bugs too.
    """
    with start_cluster() as cluster:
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


@contextlib.contextmanager
def drop_packets(*matches):
    """Drop the loopback packets that satisfy one of the nftables matches."""
    rules = [
        "add table inet faults",
        "add chain inet faults input { type filter hook input priority 0; }",
        *(f"add rule inet faults input {match} drop" for match in matches),
    ]
    subprocess.run(["/usr/sbin/nft", "-f", "-"], input="\n".join(rules), text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["/usr/sbin/nft", "delete table inet faults"], check=True)


def run_script(run_case, attempt_count=1):
    """Run run_case in a new network namespace. It returns (has_bug, message).

    A case that must precede the next mailbox record can miss that window, so it is repeated up to
    attempt_count times until the bug shows.
    """
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, "-u", *sys.argv])
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        for _ in range(attempt_count):
            has_bug, message = run_case()
            if has_bug or IS_CONTROL:
                break
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {str(error).splitlines()[0] if str(error) else repr(error)}")
        os._exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {message}")
    os._exit(1 if has_bug else 0)
