"""With journal.sync, a partner for which `status` says takeover_possible takes the pool.

Controller b loses the pair link and its path to one shelf. Owner a still reaches all three, so the
mailbox excludes no log disk. `status` reports takeover_possible, but after a's crash the pool
stays offline until an operator runs `takeover a --from-disk-log`.

--control leaves b's path to the shelf intact.
"""

import sys
import time

import nbd

from harness.deployed_pair import Pair
from harness.network import Subnet
from harness.reproducer import SetupError, run_script
from harness.waiting import poll_until


def run_case(is_control):
    with Pair(["shelf.preallocate = false"], journal_size="16M", capacity="64M") as pair:
        pair.create_pools()
        pair.run_command("volume", "create", "records", "--size", "16M", "--controller", "a")
        handle = nbd.NBD()
        handle.connect_uri(f"nbd+unix:///records?socket={pair.attach_volumes('host', 'records')}")
        pair.network.partition(["a"], ["b"], Subnet.LINK)
        if not is_control:
            pair.network.partition(["b"], ["s2"], Subnet.MAIN)
        handle.pwrite(b"n" * 4096, 0)
        time.sleep(8)
        pool = pair.get_pool()
        if (pool["current_owner"], pool["mirror_state"]) != ("a", "stale"):
            raise SetupError(f"expected a stale mirror of owner a: {pool}")
        was_takeover_possible = pool["takeover_possible"]
        pair.stop_node("a")
        if poll_until(lambda: pair.get_pool()["state"] == "online"
                      and pair.get_pool()["current_owner"] == "b", 20):
            print(f"OK: b took the pool; takeover_possible was {was_takeover_possible}")
            return 0
        print(f"{'BUG' if was_takeover_possible else 'OK'}: takeover_possible was "
              f"{was_takeover_possible}, and after 20 s: {pair.get_pool()['reason']}")
        return int(was_takeover_possible)


if __name__ == "__main__":
    run_script(lambda: run_case("--control" in sys.argv))
