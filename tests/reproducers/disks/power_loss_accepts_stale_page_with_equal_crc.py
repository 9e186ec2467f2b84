"""With journal.sync, a power loss of both controllers loses no data.

The pool is unencrypted. Each host sector has a 64-byte record, its CRC-32C and zero padding, so
all sectors have one CRC-32C. Both controllers lose power after an acknowledged write of 16 KiB.
One 4 KiB page of that write had not been written back in the owner's journal file, and holds the
previous lap. The partner's journal and two log disks are intact.

Expected: the acknowledged write. With the bug, recovery accepts the torn record, serves 8 sectors
of an old write to another offset, and checkpoints them. --control uses a CRC-32 in the sectors.
--partner tears the partner's journal instead, and only the partner returns.
"""

import signal
import sys
import time

from harness.attachment import read_range
from harness.deployed_pair import CONTROLLERS, WATCHDOGS, Pair, attach_volume, renew_boot_id
from harness.equal_crc import make_sector
from harness.reproducer import SetupError, run_script
from harness.units import SECTOR_SIZE
from harness.waiting import poll_until

PAGE_SIZE = 4096
WRITE_SIZE = 16384


def make_data(offset, version):
    return b"".join(make_sector(start // SECTOR_SIZE, version)
                    for start in range(offset, offset + WRITE_SIZE, SECTOR_SIZE))


def list_wrong_sectors(data, expected):
    return [data[start:start + 33] for start in range(0, WRITE_SIZE, SECTOR_SIZE)
            if data[start:start + SECTOR_SIZE] != expected[start:start + SECTOR_SIZE]]


def main():
    torn_controller = "b" if "--partner" in sys.argv else "a"
    settings = ["encryption.enabled = false", "shelf.preallocate = false",
                'checkpoint.interval = "5s"']
    settings.append('journal.log = "shelves"')
    with Pair(settings, journal_size="8M", home_owners=["a"]) as pair:
        pair.create_pools()
        pair.run_command("volume", "create", "v", "--size", "32M", "--controller", "a")
        handle = attach_volume(pair, "v")
        for offset in range(0, 600 * WRITE_SIZE, WRITE_SIZE):  # More than one lap.
            handle.pwrite(make_data(offset, 1), offset)
        path = pair.directory / torn_controller / "journal"
        # Find a write with a page that held only host sectors in the previous lap.
        for version in range(2, 50):
            old_journal, expected = path.read_bytes(), make_data(0, version)
            handle.pwrite(expected, 0)
            start = path.read_bytes().find(expected)
            pages = range(start - start % PAGE_SIZE + PAGE_SIZE, start + WRITE_SIZE - PAGE_SIZE,
                          PAGE_SIZE)
            page = next((page for page in pages if not any(old_journal[page:page + 64])
                         and old_journal[page:page + PAGE_SIZE].count(b"sector") == 8), None)
            if start >= 0 and start % PAGE_SIZE == 64 and page:
                break
        else:
            raise SetupError("no write has a page with 8 sectors of the previous lap")
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for name in (*WATCHDOGS, *CONTROLLERS):
                pair.send_signal(name, signal_number)
        for name in (*WATCHDOGS, *CONTROLLERS):
            pair.stop_node(name)
        with open(path, "r+b") as file:
            file.seek(page)
            file.write(old_journal[page:page + PAGE_SIZE])
        for name in CONTROLLERS:
            renew_boot_id(pair, name)
        pair.start_nodes(*(["b"] if torn_controller == "b" else CONTROLLERS))
        data = read_range(handle, WRITE_SIZE, 0, 30)
        if data is None:
            raise SetupError(f"no reply after 30 s: {pair.get_pool()['reason']}")
        time.sleep(1)
        poll_until(lambda: pair.get_pool()["journal_used_bytes"] <= PAGE_SIZE, 15)
        wrong_sectors = list_wrong_sectors(data, expected)
        stored_count = len(list_wrong_sectors(handle.pread(WRITE_SIZE, 0), expected))
        if wrong_sectors or stored_count:
            print(f"BUG: {len(wrong_sectors)} of 32 sectors are wrong, and {stored_count} after "
                  f"the checkpoint; expected version {version} of sectors 0 to 31, got "
                  f"{wrong_sectors[:1]}")
            return 1
        print("OK: the acknowledged write is intact")
        return 0


if __name__ == "__main__":
    run_script(main)
