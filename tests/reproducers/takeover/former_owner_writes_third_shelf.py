# Known issue: shows in some runs.
"""A former owner, paused for any time, lands no write.

Controller b cannot reach shelf s2. The owner, a, is paused under load, and b takes the pool with
s0 and s1 and acknowledges a write. Then a resumes.

Expected: the contents of s2's disks do not change, because the owner cannot reach them. With the
bug, a's writes land there. --control lets b reach s2 until it has taken the pool.
"""

import hashlib
import signal
import sys
import time

import nbd

from harness.deployed_pair import Pair
from harness.reproducer import SetupError, run_script
from harness.waiting import poll_until

IS_CONTROL = "--control" in sys.argv
LABEL_SIZE = 8192  # The shelf itself rewrites the labels.


def hash_disks(pair):
    return {path.name: hashlib.sha256(path.read_bytes()[LABEL_SIZE:]).digest()
            for path in (pair.directory / "s2").glob("*.disk")}


def main():
    with Pair(["shelf.preallocate = false"], journal_size="8M", capacity="16M",
              home_owners=["a"]) as pair:
        pair.create_pools()
        pair.run_command("volume", "create", "v", "--size", "8M", "--controller", "a")
        handle = nbd.NBD()
        handle.connect_uri(f"nbd+unix:///v?socket={pair.attach_volumes('host', 'v')}")
        if not IS_CONTROL:
            pair.network.partition(["b"], ["s2"])
        time.sleep(3)
        for index in range(100):
            handle.pwrite(b"1" * 4096, index * 4096)
        pair.send_signal("a-watchdog", signal.SIGSTOP)
        pair.send_signal("a", signal.SIGSTOP)
        handle.pwrite(b"2" * 4096, 0)
        if not poll_until(lambda: pair.get_pool()["current_owner"] == "b", 10):
            raise SetupError("b has not taken the pool")
        if IS_CONTROL:
            pair.network.partition(["b"], ["s2"])
        time.sleep(1)
        hashes = hash_disks(pair)
        time.sleep(1)
        if hash_disks(pair) != hashes:
            raise SetupError("the disks of s2 changed while a was paused")
        pair.send_signal("a", signal.SIGCONT)
        time.sleep(2)
        changed_names = sorted(name for name, _ in hash_disks(pair).items() - hashes.items())
        pool = pair.get_pool()
        if pool["current_owner"] != "b":
            raise SetupError("the pool has left b")
        is_data_correct = handle.pread(4096, 0) == b"2" * 4096
        if changed_names:
            print(f"BUG: b owns the pool in epoch {pool['epoch']}, and a changed {changed_names} "
                  f"of s2; the host's data is correct: {is_data_correct}")
            return 1
        print("OK: the former owner changed no disk")
        return 0


if __name__ == "__main__":
    run_script(main)
