"""With the journal 90% full, a failure moves far fewer bytes than the journal holds."""

import contextlib
import re
import subprocess
import sys
from typing import Iterator, Sequence

import pytest

from faults.isolated_pair import (
    EITHER_LOG, HOST, OWNER, PARTNER, SHELF_LOG, SHELF_METRICS_ADDRESS, IsolatedPair)
from faults.recorded_load import UNTIL_STOPPED, RecordedLoad
from faults.test_power_loss import BOOT_ID_OFFSET
from harness.bench_process import BenchProcess
from harness.cluster import SHELVES
from harness.waiting import wait_until

MIB = 1 << 20
# The journal holds 29 MiB. The first writes of a checkpoint, which then stalls, count too.
MAX_WRITTEN_BYTES = 10 * MIB
# A recovery of the owner's pool searches 4 MiB of each log disk for the end of the log.
MAX_LOG_READ_BYTES = 16 * MIB
PRINT_METRICS = ("import urllib.request as request; "
                 "opener = request.build_opener(request.ProxyHandler({})); "
                 f"print(opener.open('http://{SHELF_METRICS_ADDRESS}/metrics').read().decode())")


@pytest.fixture
def load(pair: IsolatedPair) -> Iterator[RecordedLoad]:
    """A light load, after the owner's journal has been filled and checkpoints have been stopped."""
    def is_journal_above(fraction: float) -> bool:
        pool = pair.get_pool()
        return bool(pool["journal_used_bytes"] > fraction * pool["journal_size_bytes"])

    volume = pair.cluster.create_volume("filler", size="128M", controller=OWNER)
    with RecordedLoad(pair.get_view(HOST), rate=30) as recorded_load:
        with BenchProcess(pair.get_view(HOST), volume, **UNTIL_STOPPED, rate=30_000):
            pair.throttle_shelves("512K")
            # While checkpoints complete, the pacer can hold the journal between 82 and 89%.
            wait_until(lambda: is_journal_above(0.86), "the journal is 86% full")
            pair.throttle_shelves("4K")
            wait_until(lambda: is_journal_above(0.9), "the journal is 90% full")
        recorded_load.wait_for_writes([OWNER], count=3)
        yield recorded_load


def count_disk_bytes(pair: IsolatedPair, shelves: Sequence[str], direction: str) -> int:
    """Return the bytes of the owner's pool that shelves have "written", or "log_read"."""
    byte_count = 0
    for shelf in shelves:
        metrics = subprocess.check_output(
            [*pair.network.machines[shelf].command_prefix, sys.executable, "-c", PRINT_METRICS],
            text=True)
        [value] = re.findall(rf'shelf_{direction}_bytes_total{{.*"{OWNER}-pool0".*}} (.+)', metrics)
        byte_count += int(float(value))
    return byte_count


@contextlib.contextmanager
def expect_small_transfer(
        pair: IsolatedPair, load: RecordedLoad, shelves: Sequence[str] = SHELVES) -> Iterator[None]:
    """Check the I/O of shelves from the start of the block until writes resume, and the data."""
    written_bytes = count_disk_bytes(pair, shelves, "written")
    read_bytes = count_disk_bytes(pair, shelves, "log_read")
    yield
    load.wait_for_writes([OWNER], count=3)
    assert count_disk_bytes(pair, shelves, "written") - written_bytes < MAX_WRITTEN_BYTES
    assert count_disk_bytes(pair, shelves, "log_read") - read_bytes < MAX_LOG_READ_BYTES
    pair.start_nodes(*SHELVES)
    pair.throttle_shelves("0")
    load.verify()


@SHELF_LOG
def test_spare_shelf_receives_only_new_records(pair: IsolatedPair, load: RecordedLoad) -> None:
    *remaining_shelves, busiest_shelf = sorted(
        SHELVES, key=lambda shelf: count_disk_bytes(pair, [shelf], "written"))
    with expect_small_transfer(pair, load, remaining_shelves):
        pair.kill_nodes(busiest_shelf)


@EITHER_LOG
def test_stale_mirror_reads_only_missing_records(pair: IsolatedPair, load: RecordedLoad) -> None:
    pair.cut_link()
    pair.cluster.wait_for_pools(OWNER, mirror_state="stale")
    load.wait_for_writes([OWNER], count=3)
    with expect_small_transfer(pair, load):
        pair.kill_nodes(OWNER)
        pair.wait_for_owner(PARTNER)


@SHELF_LOG
def test_power_cut_reads_only_lost_journal_pages(pair: IsolatedPair, load: RecordedLoad) -> None:
    with expect_small_transfer(pair, load):
        pair.kill_both_controllers()
        with pair.get_journal_path(OWNER).open("r+b") as journal:
            journal.seek(BOOT_ID_OFFSET)
            journal.write(b"old boot")
            for offset in range(MIB, 32 * MIB, 8 * MIB):
                journal.seek(offset)
                journal.write(bytes(MIB // 4))
        read_bytes = count_disk_bytes(pair, SHELVES, "log_read")
        pair.start_nodes(OWNER)
        pair.cluster.continue_without(PARTNER)
        pair.wait_for_owner(OWNER)
        assert count_disk_bytes(pair, SHELVES, "log_read") - read_bytes >= MIB
