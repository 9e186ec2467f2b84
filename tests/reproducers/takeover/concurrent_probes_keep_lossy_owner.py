"""An owner that loses 20% of its packets hands its pools to a capable partner after about 5 s.

Case: default settings. Controller a owns 8 pools with a light load, and loses 20% of its packets on
the main network. Its partner is healthy, and has a 1 Gbit/s interface. Each pool on the partner
runs its own bandwidth probe of 30 MiB/s, all at the same time, so the probes fail each other.

--control leaves the partner's interface without a rate limit.
"""

import sys
import threading
import time

import nbd

from harness.deployed_pair import MACHINES, Pair
from harness.network import Subnet
from harness.reproducer import run_script
from harness.waiting import poll_until

POOL_COUNT = 8
MAX_TAKEOVER_SECONDS = 15


def write_continuously(uri):
    try:
        handle = nbd.NBD()
        handle.connect_uri(uri)
        while True:
            handle.pwrite(b"x" * 4096, 0)
            time.sleep(0.02)
    except nbd.Error:
        pass


def run_case(is_control):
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
        for volume in volumes:
            threading.Thread(
                target=write_continuously,
                daemon=True,
                args=[f"nbd+unix:///{volume}?socket={socket_path}"],
            ).start()
        if not is_control:
            pair.network.limit_send_rate("b", 125_000_000)
        time.sleep(3)
        pair.return_pools_home()
        log_offset = len(pair.read_log("b"))
        others = [machine for machine in MACHINES if machine not in ("a", "operator")]
        condition = "numgen random mod 100 < 20"
        pair.network.drop_packets(["a"], others, Subnet.MAIN, condition)
        pair.network.drop_packets(others, ["a"], Subnet.MAIN, condition)
        start_time = time.monotonic()
        takeover_times = []

        def has_taken_all_pools():
            count = pair.read_log("b")[log_offset:].count("took the pool")
            takeover_times.extend(
                [round(time.monotonic() - start_time, 1)] * (count - len(takeover_times))
            )
            return count >= POOL_COUNT

        is_complete = poll_until(has_taken_all_pools, 60)
        is_late = not is_complete or takeover_times[-1] > MAX_TAKEOVER_SECONDS
        print(
            f"{'BUG' if is_late else 'OK'}: the partner took {len(takeover_times)} of {POOL_COUNT} "
            f"pools within 60 s, after these times in seconds: {takeover_times}"
        )
        return 1 if is_late else 0


if __name__ == "__main__":
    run_script(lambda: run_case("--control" in sys.argv))
