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


@pytest.fixture
def write(cluster, start_gateway):
    handle = start_gateway(cluster.create_volume("db")).connect("db")
    journals = {name: JournalFile(cluster.directory / name / "journal") for name in CONTROLLERS}
    write = JournaledWrite(handle, journals)
    write.write_new_data()
    return write


def wait_for_checkpoint(cluster, owner):
    def is_journal_empty():
        [pool] = cluster.get_pools(OWNER)
        return (pool["state"] == "online" and pool["current_owner"] == owner
                and pool["journal_used_bytes"] < WRITE_SIZE)

    wait_until(is_journal_empty, f"{owner} has checkpointed the write")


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
    def verify_sectors():
        with pytest.raises(nbd.Error, match="Input/output error"):
            write.handle.pread(SECTOR_SIZE, WRITE_OFFSET)
        other_sectors = write.handle.pread(WRITE_SIZE - SECTOR_SIZE, WRITE_OFFSET + SECTOR_SIZE)
        assert other_sectors == write.data[SECTOR_SIZE:]

    # A running controller would repair the first copy from the second.
    cluster.run_dev("pause", *CONTROLLERS)
    for journal in write.journals.values():
        journal.flip_bit(write.payload_offset)
    cluster.run_dev("resume", *CONTROLLERS)
    verify_sectors()
    wait_for_checkpoint(cluster, OWNER)
    verify_sectors()
    cluster.wait_for_pools(OWNER, journal_lost_range_count=1)
    write.write_new_data()
    write.verify_contents()


def test_damaged_journal_of_a_stopped_controller_waits_for_the_partner(cluster, write):
    cluster.run_dev("pause", *CONTROLLERS)
    cluster.run_dev("kill", *CONTROLLERS)
    write.journals[OWNER].flip_bit(write.payload_offset)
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


def test_controller_whose_journal_is_truncated_exits_and_returns(cluster, write):
    os.truncate(write.journals[OWNER].path, 0)
    write.verify_contents()
    cluster.wait_for_pools(state="online", current_owner=PARTNER)
    assert "journal: the file was truncated" in cluster.read_logs()[OWNER]
    cluster.run_dev("start", OWNER)
    cluster.wait_for_pools(state="online", mirror_state="in_sync", takeover_possible=True)
    cluster.run_dev("kill", PARTNER)
    write.verify_contents()
