"""The pair link drops, writes continue, the owner dies, and the partner recovers
every acknowledged write from the disk log.

The pool is unencrypted. Each host sector has a 64-byte record, its CRC-32C and zero padding, so
all sectors have one CRC-32C. The link fails in the middle of a write of 256 KiB, which the owner
then acknowledges through the disk log. The owner is killed. No file is changed, and no machine
loses power.

Expected: the acknowledged write. With the bug, the partner takes the first half of the record and
the previous lap's bytes after it for the whole record. --control uses a CRC-32 in the sectors.
"""

import time

from harness.attachment import read_range
from harness.deployed_pair import Pair, attach_volume
from harness.equal_crc import make_sector
from harness.network import Subnet
from harness.reproducer import SetupError, run_script
from harness.units import SECTOR_SIZE
from harness.waiting import poll_until

WRITE_SIZE = 256 * 1024


def make_data(offset, version):
    return b"".join(make_sector(start // SECTOR_SIZE, version)
                    for start in range(offset, offset + WRITE_SIZE, SECTOR_SIZE))


def list_sectors(data):
    return [data[start:start + SECTOR_SIZE] for start in range(0, len(data), SECTOR_SIZE)]


def has_partial_record(journal, data):
    """True if journal has the start of data, and only other host sectors in place of its end."""
    start = journal.find(data[:SECTOR_SIZE])
    stored = journal[start:start + WRITE_SIZE]
    return start >= 0 and stored != data and all(
        sector.startswith(b"sector") and not any(sector[68:]) for sector in list_sectors(stored))


def main():
    settings = ["encryption.enabled = false", "shelf.preallocate = false"]
    settings.append('journal.log = "shelves"')
    with Pair(settings, journal_size="8M", home_owners=["a"]) as pair:
        pair.create_pools()
        pair.run_command("volume", "create", "v", "--size", "32M", "--controller", "a")
        handle = attach_volume(pair, "v")
        # Whether the previous lap has a record header in the missing half depends on its alignment.
        for version in range(2, 12):
            for offset in range(WRITE_SIZE, (40 + version) * WRITE_SIZE, WRITE_SIZE):
                handle.pwrite(make_data(offset, 1), offset)
            if not poll_until(pair.is_redundant, 60) or pair.get_pool()["current_owner"] != "a":
                raise SetupError("the pool is not in_sync on a")
            expected = make_data(0, version)
            pair.throttle_shelves(32 * 1024)  # No checkpoint stores the write before the crash.
            pair.network.drop_packets(["a"], ["b"], Subnet.LINK, "quota over 200 kbytes")
            handle.pwrite(expected, 0)
            if has_partial_record((pair.directory / "b" / "journal").read_bytes(), expected):
                break
            pair.network.heal()
            pair.throttle_shelves(0)
            handle.pwrite(make_data(WRITE_SIZE, 1)[:WRITE_SIZE * 3 // 8], WRITE_SIZE)
        else:
            raise SetupError("the link never failed inside a suitable record")
        pair.stop_node("a")
        pair.throttle_shelves(0)
        data = read_range(handle, WRITE_SIZE, 0, 30)
        if data is None:
            raise SetupError(f"no reply after 30 s: {pair.get_pool()['reason']}")
        time.sleep(1)
        poll_until(lambda: pair.get_pool()["journal_used_bytes"] <= 4096, 15)
        wrong_sectors = [actual[:33] for actual, sector
                         in zip(list_sectors(data), list_sectors(expected)) if actual != sector]
        is_stored_correctly = handle.pread(WRITE_SIZE, 0) == expected
        if wrong_sectors or not is_stored_correctly:
            print(f"BUG: after link failure {version - 1}, {len(wrong_sectors)} of 512 sectors are "
                  f"wrong, such as {wrong_sectors[:1]}; expected version {version}; correct after "
                  f"the checkpoint: {is_stored_correctly}")
            return 1
        print("OK: the acknowledged write is intact")
        return 0


if __name__ == "__main__":
    run_script(main)
