"""With journal.sync, the partner takes the pool within 15 s after the pair link fails, writes
continue and the owner dies.

Case: the pool has encryption.enabled = false, and a host has stored a table of 64-byte rows
(int64 timestamp, int64 ID, int64 quantity from 1 to 4, 40 random bytes). Recovery takes rows that
remain on the log disks from the previous lap for record headers, reports a damaged log, and leaves
the pool offline. No write is in flight when the owner dies, and no disk is damaged.

--control stores random bytes instead of the table.
"""

import random
import struct
import sys
import time

import nbd

from harness.deployed_pair import Pair
from harness.network import Subnet
from harness.reproducer import SetupError, run_script
from harness.waiting import poll_until

CHUNK_SIZE = 256 * 1024
TABLE_SIZE = 24 * 1024 * 1024  # Exceeds the pool's 16 MiB of journal.


def make_table(is_control):
    generator = random.Random(1)
    if is_control:
        return generator.randbytes(TABLE_SIZE)
    return b"".join(
        struct.pack(
            "<qqq", 1_700_000_000 + index, generator.randint(1, 50_000), generator.randint(1, 4)
        )
        + generator.randbytes(40)
        for index in range(TABLE_SIZE // 64)
    )


def run_case(is_control):
    with Pair(
        ["encryption.enabled = false", "shelf.preallocate = false"],
        journal_size="16M",
        home_owners=["a"],
    ) as pair:
        pair.create_pools()
        pair.run_command("volume", "create", "v", "--size", "32M", "--controller", "a")
        handle = nbd.NBD()
        handle.connect_uri(f"nbd+unix:///v?socket={pair.attach_volumes('host', 'v')}")
        table = make_table(is_control)
        for offset in range(0, TABLE_SIZE, CHUNK_SIZE):
            handle.pwrite(table[offset:offset + CHUNK_SIZE], offset)
        pair.network.partition(["a"], ["b"], Subnet.LINK)
        if not poll_until(lambda: pair.get_pool()["mirror_state"] == "stale", 20):
            raise SetupError("the mirror is not stale after 20 s")
        if pair.get_pool()["current_owner"] != "a":
            raise SetupError("the pool has left controller a")
        handle.pwrite(b"x" * 4096, TABLE_SIZE)
        time.sleep(2)
        print("takeover_possible before the crash:", pair.get_pool()["takeover_possible"])
        pair.stop_node("a")
        start_time = time.monotonic()
        buffer = nbd.Buffer(4096)
        cookie = handle.aio_pread(buffer, TABLE_SIZE)
        while not handle.aio_command_completed(cookie):
            if time.monotonic() - start_time > 30:
                pool = pair.get_pool()
                print(
                    f"BUG: no reply 30 s after the crash; the pool is {pool['state']}: "
                    f"{pool['reason']}"
                )
                return 1
            handle.poll(100)
        pause = time.monotonic() - start_time
        if buffer.to_bytearray() != b"x" * 4096 or pause > 15:
            print(f"BUG: the read took {pause:.1f} s, or returned wrong data")
            return 1
        print(f"OK: the partner answered after {pause:.1f} s")
        return 0


if __name__ == "__main__":
    run_script(lambda: run_case("--control" in sys.argv))
