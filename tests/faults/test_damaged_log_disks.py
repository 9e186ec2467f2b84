"""Every machine loses power, and log disks return with a flipped bit in an acknowledged write."""

import os
import signal
import struct
from pathlib import Path

import pytest

from faults.isolated_pair import HOST, OWNER, SHELF_LOG, IsolatedPair
from harness.cluster import CONTROLLERS, SHELVES, WATCHDOGS
from harness.gateway import Gateway
from harness.waiting import wait_until

VOLUME = "records"
WRITE_COUNT = 12
WRITE_SIZE = 4096
FIRST_WRITE_OFFSET = 1 << 20
SEARCHED_LOG_SIZE = 4 << 20
VOLUME_OFFSET_POSITION, HEADER_SIZE = 40, 64  # In a journal record.
BLOCK_SIZE, SECTOR_SIZE = 4096, 512

# No checkpoint covers the writes, and the mailbox's committed position rarely does.
pytestmark = [SHELF_LOG, pytest.mark.settings(
    "giveback.automatic = false", 'checkpoint.interval = "600s"',
    'detection.heartbeat_interval = "500ms"')]


def find_write_payload(log_path: Path, write_index: int) -> int:
    """Return the file offset of the write's payload, or -1."""
    fields = struct.pack("<QI", FIRST_WRITE_OFFSET + write_index * WRITE_SIZE, WRITE_SIZE)
    with log_path.open("rb") as file:
        position = file.read(SEARCHED_LOG_SIZE).find(fields)
    return position if position < 0 else position - VOLUME_OFFSET_POSITION + HEADER_SIZE


def flip_payload_bit(log_path: Path, write_index: int) -> None:
    """Also erase the parity sectors of the write's group, which would repair the bit."""
    offset = find_write_payload(log_path, write_index)
    assert offset > 0
    with log_path.open("r+b") as file:
        value = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([value ^ 1]), offset)
        last_block_offset = (offset + WRITE_SIZE) // BLOCK_SIZE * BLOCK_SIZE
        os.pwrite(file.fileno(), bytes(BLOCK_SIZE - 2 * SECTOR_SIZE),
                  last_block_offset + SECTOR_SIZE)


def write_and_cut_power(pair: IsolatedPair, data: bytes) -> dict[str, Path]:
    """Return the log disks that hold the last write, by shelf. Both journals are lost."""
    pair.cluster.create_volume(VOLUME)
    nodes = (*CONTROLLERS, *WATCHDOGS, *SHELVES)
    process_ids = [pair.cluster.get_process_id(node) for node in nodes]
    with Gateway(pair.get_view(HOST), [VOLUME]) as gateway:
        handle = gateway.connect(VOLUME)
        for offset in range(0, len(data), WRITE_SIZE):
            handle.pwrite(data[offset:offset + WRITE_SIZE], FIRST_WRITE_OFFSET + offset)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        gateway.process.kill()
    pair.kill_nodes(*nodes)
    for controller in CONTROLLERS:
        pair.get_journal_path(controller).unlink()
    paths = {shelf: pair.cluster.directory / shelf / f"{OWNER}-pool0-log.disk" for shelf in SHELVES}
    return {shelf: path for shelf, path in paths.items()
            if find_write_payload(path, WRITE_COUNT - 1) > 0}


def read_writes(pair: IsolatedPair) -> bytes:
    pair.cluster.wait_for_pools(state="online")
    with Gateway(pair.get_view(HOST), [VOLUME]) as gateway:
        return bytes(gateway.connect(VOLUME).pread(WRITE_COUNT * WRITE_SIZE, FIRST_WRITE_OFFSET))


def start_without_intact_copy(pair: IsolatedPair, log_paths: dict[str, Path]) -> str:
    """Damage the seventh write on all log disks but one, and return that disk's stopped shelf."""
    late_shelf, *damaged_shelves = log_paths
    for shelf in damaged_shelves:
        flip_payload_bit(log_paths[shelf], 6)
    pair.start_nodes(*CONTROLLERS, *(shelf for shelf in SHELVES if shelf != late_shelf))
    wait_until(lambda: "--accept-data-loss" in pair.get_pool()["reason"], "the recovery waits")
    assert pair.get_pool()["state"] == "offline"
    return late_shelf


def test_recovery_waits_for_the_shelf_with_the_intact_copy(pair: IsolatedPair) -> None:
    data = os.urandom(WRITE_COUNT * WRITE_SIZE)
    pair.start_nodes(start_without_intact_copy(pair, write_and_cut_power(pair, data)))
    assert read_writes(pair) == data


def test_accepting_data_loss_ends_the_wait(pair: IsolatedPair) -> None:
    data = os.urandom(WRITE_COUNT * WRITE_SIZE)
    start_without_intact_copy(pair, write_and_cut_power(pair, data))
    assert "rolled back" in pair.cluster.run("takeover", OWNER, "--accept-data-loss").stdout
    pair.cluster.continue_without(OWNER)  # The other pool lacks that shelf too.
    assert read_writes(pair) == data[:6 * WRITE_SIZE].ljust(len(data), b"\0")


def test_log_disks_with_different_damaged_writes_complete_each_other(pair: IsolatedPair) -> None:
    data = os.urandom(WRITE_COUNT * WRITE_SIZE)
    for index, log_path in enumerate(write_and_cut_power(pair, data).values()):
        flip_payload_bit(log_path, 3 + 3 * index)
    pair.start_nodes(OWNER, *SHELVES)
    pair.cluster.continue_without(CONTROLLERS[1])
    assert read_writes(pair) == data
