"""When the owner of an in_sync pool stops, its partner takes the pool, and requests stall for at
most 15 s.

Case: journal.sync = false. Controller a owns 8 in_sync pools under a light write load, and gets
SIGTERM. It alerts its partner before its event loops have stopped. The partner closes the mirror
connection, and a loop's last iteration answers that by recording the mirror as stale. If that
record reaches a shelf before the partner's reservation does, the pool stays offline until a is
started again. It is a race, so the stop is repeated for up to 100 s.

--control sends SIGKILL instead.
"""

import signal
import sys
import threading
import time

import nbd

from harness.deployed_pair import Pair
from harness.reproducer import run_script
from harness.waiting import poll_until

POOL_COUNT = 8


def write_continuously(uri):
    try:
        handle = nbd.NBD()
        handle.connect_uri(uri)
        while True:
            handle.pwrite(b"x" * 65536, 0)
            time.sleep(0.005)
    except nbd.Error:
        pass


def list_offline_pools(pair):
    return [pool for pool in pair.get_status()["pools"] if pool["state"] != "online"]


def run_case(is_control):
    with Pair(
        ["journal.sync = false", "shelf.preallocate = false"],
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
        deadline = time.monotonic() + 100
        stop_count = 0
        while time.monotonic() < deadline:
            pair.return_pools_home()
            stop_count += 1
            stop_time = time.time()
            pair.stop_node("a", signal.SIGKILL if is_control else signal.SIGTERM)
            if not poll_until(lambda: not list_offline_pools(pair), 20):
                pool = list_offline_pools(pair)[0]
                print(time.strftime("signal sent at %H:%M:%S", time.gmtime(stop_time)))
                print(
                    f"BUG: {pool['name']} is offline 20 s after stop {stop_count}: {pool['reason']}"
                )
                return 1
            pair.start_nodes("a")
        print(f"OK: the partner took every pool after each of {stop_count} stops")
        return 0


if __name__ == "__main__":
    run_script(lambda: run_case("--control" in sys.argv))
