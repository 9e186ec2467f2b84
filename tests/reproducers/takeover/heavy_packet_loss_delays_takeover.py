# Extended: it takes minutes.
"""After one failure in an in_sync pool, requests stall for at most 15 s. An owner that loses 20% of
its packets or more loses its pools after about 5 s.

Case: default settings. Controller a owns 8 pools, and starts to lose 65% of its packets in both
directions, on both networks. A host sends 20 writes of 4 KiB per second to each pool. The loss
raises the partner's timeout for a running owner to 11.2 s, and each mailbox heartbeat that still
arrives starts that timeout again. Each pool is an independent trial, and there are up to 3 rounds.

--control drops all packets instead of 65%.
"""

import sys
import threading
import time

import nbd

from harness.deployed_pair import MACHINES, Pair
from harness.network import Subnet
from harness.reproducer import SetupError, run_script
from harness.waiting import poll_until

POOL_COUNT = 8
LOSS_PERCENT = 65


class Writer(threading.Thread):
    def __init__(self, uri):
        super().__init__(daemon=True)
        self.handle = nbd.NBD()
        self.handle.connect_uri(uri)
        self.reply_time = time.monotonic()
        self.max_latency = 0
        self.start()

    def run(self):
        try:
            while True:
                start_time = time.monotonic()
                self.handle.pwrite(b"x" * 4096, 0)
                self.reply_time = time.monotonic()
                self.max_latency = max(self.max_latency, self.reply_time - start_time)
                time.sleep(0.05)
        except nbd.Error:
            pass

    def get_max_pause(self):
        return max(self.max_latency, time.monotonic() - self.reply_time)


def run_round(loss_percent):
    """Return the longest pause of each pool, in seconds."""
    with Pair(
        ["shelf.preallocate = false"],
        journal_size="64M",
        capacity="64M",
        home_owners=["a"] * POOL_COUNT,
    ) as pair:
        pair.create_pools()
        volumes = [f"v{index}" for index in range(POOL_COUNT)]
        for volume in volumes:
            pair.run_command("volume", "create", volume, "--size", "32M", "--controller", "a")
        socket_path = pair.attach_volumes("host", *volumes)
        writers = [Writer(f"nbd+unix:///{volume}?socket={socket_path}") for volume in volumes]
        time.sleep(3)
        pair.return_pools_home()
        if not poll_until(pair.is_redundant, 30):
            raise SetupError("the pools are not in_sync before the fault")
        others = [machine for machine in MACHINES if machine != "a"]
        condition = f"numgen random mod 100 < {loss_percent}" if loss_percent < 100 else ""
        for subnet in Subnet:
            pair.network.drop_packets(["a"], others, subnet, condition)
            pair.network.drop_packets(others, ["a"], subnet, condition)
        time.sleep(8)
        poll_until(
            lambda: all(time.monotonic() - writer.reply_time < 0.3 for writer in writers), 30
        )
        return sorted(round(writer.get_max_pause(), 1) for writer in writers)


def run_case(is_control):
    for _ in range(1 if is_control else 3):
        pauses = run_round(100 if is_control else LOSS_PERCENT)
        print(f"longest pause of each pool, in seconds: {pauses}")
        if pauses[-1] > 15:
            print(f"BUG: a write stalled for {pauses[-1]} s")
            return 1
    print("OK: no write stalled for over 15 s")
    return 0


if __name__ == "__main__":
    run_script(lambda: run_case("--control" in sys.argv))
