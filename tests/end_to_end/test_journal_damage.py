"""Damaged bytes and inapplicable records in the journal files of real controllers."""

import dataclasses
import os
import random

import nbd
import pytest

from harness.cluster import CONTROLLERS, STALL_TOLERANT_SETTINGS
from harness.journal_file import HEADER_FORMAT, LENGTH_FIELD_OFFSET, JournalFile
from harness.waiting import wait_until

OWNER, PARTNER = CONTROLLERS
SECTOR_SIZE = 512
WRITE_OFFSET = 77 * 4096
WRITE_SIZE = 8192
COMMAND_RECORD_TYPE = 5
# JournalCommand.host_command, with field 1000 as its operation.
UNKNOWN_COMMAND = b"\x0a\x03\xc2\x3e\x00"
REGION_HEADER_FIELD_OFFSETS = {
    "version": 8, "pool_name": 12, "region_size": 16, "journal_id": 24, "boot_id": 32,
    "shelf0_epoch": 50, "shelf1_epoch": 66, "acknowledged_lsn": 104, "pool_uuid": 120,
    "controller_name": 136}
REGION_HEADER_COPY_OFFSET = 2048
REGION_MAGIC_OFFSET = 0

pytestmark = pytest.mark.cluster_settings(
    {**STALL_TOLERANT_SETTINGS, "checkpoint.interval": "1h", "giveback.automatic": False})


@dataclasses.dataclass
class JournaledWrite:
    """An acknowledged write that no checkpoint has removed from the journals."""

    handle: nbd.NBD
    journals: dict[str, JournalFile]
    data: bytes = b""
    payload_offset: int = 0

    def write_new_data(self):
        self.data = random.Random(self.data).randbytes(WRITE_SIZE)
        self.handle.pwrite(self.data, WRITE_OFFSET)
        self.payload_offset = self.journals[OWNER].find_last_write(WRITE_OFFSET, WRITE_SIZE)

    def verify_contents(self):
        assert self.handle.pread(WRITE_SIZE, WRITE_OFFSET) == self.data

    def verify_loss_of_first_sector(self):
        with pytest.raises(nbd.Error, match="Input/output error"):
            self.handle.pread(SECTOR_SIZE, WRITE_OFFSET)
        other_sectors = self.handle.pread(WRITE_SIZE - SECTOR_SIZE, WRITE_OFFSET + SECTOR_SIZE)
        assert other_sectors == self.data[SECTOR_SIZE:]


@pytest.fixture
def write(cluster, start_gateway):
    handle = start_gateway(cluster.create_volume("db")).connect("db")
    journals = {name: JournalFile(cluster.directory / name / "journal") for name in CONTROLLERS}
    write = JournaledWrite(handle, journals)
    write.write_new_data()
    return write


def wait_for_checkpoint(cluster, owner):
    """Wait until the store has the pool's first write, which then has left the journal.

    The journal need not be empty: the gateway's records after a takeover can exceed WRITE_SIZE.
    """
    def is_write_stored():
        [pool] = cluster.get_pools(OWNER)
        return (pool["state"] == "online" and pool["current_owner"] == owner
                and pool["used_bytes"] >= WRITE_SIZE)

    wait_until(is_write_stored, f"{owner} has checkpointed the write")


@pytest.mark.parametrize("controller", CONTROLLERS)
@pytest.mark.parametrize(
    "relative_offset", [1000, LENGTH_FIELD_OFFSET + 2 - HEADER_FORMAT.size], ids=["data", "header"])
def test_flipped_bit_is_repaired_from_the_other_journal(cluster, write, controller,
                                                        relative_offset):
    journal, offset = write.journals[controller], write.payload_offset + relative_offset
    intact_byte = journal.read_bytes(offset, 1)
    journal.flip_bit(offset)
    write.verify_contents()
    cluster.wait_for_pools(OWNER, journal_repaired_range_count=1, mirror_state="in_sync")
    assert journal.read_bytes(offset, 1) == intact_byte
    assert "repaired 1 damaged ranges" in cluster.run("events").stdout

    cluster.run_dev("kill", OWNER)
    wait_for_checkpoint(cluster, PARTNER)
    write.verify_contents()


def test_flipped_bit_is_repaired_from_the_disk_log(cluster, write):
    cluster.run_dev("kill", PARTNER)
    wait_for_checkpoint(cluster, OWNER)
    write.write_new_data()
    write.journals[OWNER].flip_bit(write.payload_offset)
    write.verify_contents()


def test_only_a_sector_without_an_intact_copy_fails(cluster, write):
    # A running controller would repair the first copy from the second.
    cluster.run_dev("pause", *CONTROLLERS)
    for journal in write.journals.values():
        journal.flip_bit(write.payload_offset)
    cluster.run_dev("resume", *CONTROLLERS)
    write.verify_loss_of_first_sector()
    wait_for_checkpoint(cluster, OWNER)
    write.verify_loss_of_first_sector()
    cluster.wait_for_pools(OWNER, journal_lost_range_count=1)
    write.write_new_data()
    write.verify_contents()


@pytest.mark.parametrize("survivor, dead", [(OWNER, PARTNER), (PARTNER, OWNER)])
def test_operator_discards_only_the_sector_that_a_dead_controller_has(cluster, write, survivor,
                                                                      dead):
    write.verify_contents()  # The read tells the mirror that the write is committed.
    cluster.run_dev("pause", *CONTROLLERS)
    write.journals[survivor].flip_bit(write.payload_offset)
    cluster.run_dev("kill", dead)
    cluster.run_dev("resume", survivor)
    cluster.wait_for_pools(OWNER, journal_damaged_range_count=1, mirror_state="stale")
    assert "--accept-data-loss" in cluster.run("status").stdout
    [pool] = cluster.get_pools(OWNER)
    later_data = random.Random(1).randbytes(pool["journal_size_bytes"] + 2**20)
    later_write = write.handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(later_data)), 2**20)

    def is_journal_full():
        return cluster.get_pools(OWNER)[0]["journal_used_bytes"] > 0.8 * pool["journal_size_bytes"]

    while write.handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        write.handle.poll(-1)
    wait_until(is_journal_full)
    cluster.run("takeover", dead)
    cluster.wait_for_pools(OWNER, journal_damaged_range_count=1, journal_lost_range_count=0)

    result = cluster.run("takeover", dead, "--accept-data-loss")
    assert "discarded 1 damaged" in result.stdout
    while not write.handle.aio_command_completed(later_write):
        write.handle.poll(-1)
    assert write.handle.pread(len(later_data), 2**20) == later_data
    write.verify_loss_of_first_sector()
    write.write_new_data()
    write.verify_contents()


@pytest.mark.parametrize("base_offset", [0, REGION_HEADER_COPY_OFFSET], ids=["header", "copy"])
def test_stopped_controller_starts_with_a_damaged_region_header(cluster, write, base_offset):
    cluster.run_dev("kill", OWNER)
    for offset in REGION_HEADER_FIELD_OFFSETS.values():
        write.journals[OWNER].flip_bit(base_offset + offset + 1)
    cluster.run_dev("start", OWNER)
    cluster.wait_for_pools(state="online", mirror_state="in_sync", takeover_possible=True)
    cluster.run_dev("kill", PARTNER)
    write.verify_contents()


def test_foreign_journal_with_a_damaged_magic_is_not_overwritten(cluster, write):
    cluster.stop()
    journal = write.journals[OWNER]
    journal.path.write_bytes(write.journals[PARTNER].path.read_bytes())
    journal.flip_bit(REGION_MAGIC_OFFSET)
    contents = journal.path.read_bytes()
    result = cluster.run_dev("start", OWNER, expected_status=1)
    assert "journal of another controller" in result.stderr
    assert journal.path.read_bytes() == contents


@pytest.mark.parametrize("field", ["shelf0_epoch", "pool_uuid"])
def test_running_partner_takes_over_with_a_damaged_region_header(cluster, write, field):
    cluster.run_dev("kill", "pair0-shelf2")
    write.journals[PARTNER].flip_bit(REGION_HEADER_FIELD_OFFSETS[field])
    cluster.run_dev("kill", OWNER)
    cluster.wait_for_pools(OWNER, state="online", current_owner=PARTNER)
    write.verify_contents()


@pytest.mark.parametrize("header_field", [None, "acknowledged_lsn"])
def test_damaged_journal_of_a_stopped_controller_waits_for_the_partner(cluster, write,
                                                                       header_field):
    cluster.run_dev("pause", *CONTROLLERS)
    cluster.run_dev("kill", *CONTROLLERS)
    write.journals[OWNER].flip_bit(write.payload_offset)
    if header_field:
        write.journals[OWNER].flip_bit(REGION_HEADER_FIELD_OFFSETS[header_field])
    cluster.run_dev("start", OWNER)
    wait_until(lambda: "is damaged" in cluster.get_pools(OWNER)[0]["reason"])
    cluster.run_dev("start", PARTNER)
    write.verify_contents()


@pytest.mark.parametrize(
    "record_type, payload, reason",
    [(99, b"", "record type 99"), (COMMAND_RECORD_TYPE, UNKNOWN_COMMAND, "field 1000")],
    ids=["type", "command"])
def test_record_of_a_newer_release_keeps_the_pool_offline(cluster, write, record_type, payload,
                                                          reason):
    cluster.run_dev("pause", *CONTROLLERS)
    cluster.run_dev("kill", *CONTROLLERS)
    for journal in write.journals.values():
        journal.append_record(write.payload_offset, record_type, payload)
    cluster.run_dev("start", *CONTROLLERS)

    def is_offline_with_reason():
        [pool] = cluster.get_pools(OWNER)
        assert pool["state"] == "offline"
        return reason in pool["reason"]

    wait_until(is_offline_with_reason)


@pytest.mark.parametrize("controller", CONTROLLERS)
def test_journal_that_was_truncated_while_stopped_is_completed(cluster, write, controller):
    cluster.run_dev("pause", *CONTROLLERS)
    cluster.run_dev("kill", *CONTROLLERS)
    os.truncate(write.journals[controller].path, write.payload_offset + SECTOR_SIZE)
    cluster.run_dev("start", controller)
    wait_until(lambda: "is damaged" in cluster.get_pools(OWNER)[0]["reason"])
    cluster.run_dev("start", *(name for name in CONTROLLERS if name != controller))
    write.verify_contents()


def test_controller_whose_journal_is_truncated_exits_and_returns(cluster, write):
    os.truncate(write.journals[OWNER].path, 0)
    write.verify_contents()
    cluster.wait_for_pools(state="online", current_owner=PARTNER)
    assert "journal: the file was truncated" in cluster.read_logs()[OWNER]
    cluster.run_dev("start", OWNER)
    cluster.wait_for_pools(state="online", mirror_state="in_sync", takeover_possible=True)
    cluster.run_dev("kill", PARTNER)
    write.verify_contents()
