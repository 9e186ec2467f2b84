# Extended: it takes minutes.
"""Requests stall for at most 15 s in an in_sync pool with two working shelves, also with a full
journal, if the disks drain all writes in flight in 2 s.

Case: the data disks write 4 MiB/s per shelf, so that a checkpoint takes over 2 s. One shelf is in a
crash loop, and is restarted every 1.5 s. Each checkpoint attempt starts to use it as soon as it
returns, and is rolled back when it exits. No checkpoint completes, and writes stop, although the
other two shelves work. The host has 4 MiB in flight, which the disks drain in about 1 s.

--control kills the shelf once, and leaves it down.
"""

import random
import sys
import time

import nbd

from harness.deployed_pair import Pair
from harness.reproducer import run_script

MIB = 1024 * 1024
REQUEST_SIZE = 256 * 1024
QUEUE_DEPTH = 16
VOLUME_SIZE = 128 * MIB
RESTART_INTERVAL = 1.5
DURATION = 140


def run_case(is_control):
    with Pair(
        ["shelf.preallocate = false"], journal_size="256M", capacity="256M", home_owners=["a"]
    ) as pair:
        pair.create_pools()
        pair.run_command("volume", "create", "v", "--size", VOLUME_SIZE, "--controller", "a")
        handle = nbd.NBD()
        handle.connect_uri(f"nbd+unix:///v?socket={pair.attach_volumes('host', 'v')}")
        pair.throttle_shelves(4 * MIB)
        buffer = nbd.Buffer.from_bytearray(bytearray(random.randbytes(REQUEST_SIZE)))
        start_times, reply_times = {}, []
        max_pause = 0
        pair.stop_node("s0")
        start_time = restart_time = time.monotonic()
        while (now := time.monotonic()) < start_time + DURATION and max_pause < 18:
            if not is_control and now >= restart_time:
                pair.stop_node("s0")
                pair.start_nodes("s0")
                restart_time = now + RESTART_INTERVAL
            while len(start_times) < QUEUE_DEPTH:
                offset = random.randrange(0, VOLUME_SIZE, REQUEST_SIZE)
                start_times[handle.aio_pwrite(buffer, offset)] = now
            handle.poll(20)
            max_pause = max(max_pause, time.monotonic() - min(start_times.values()))
            for cookie in [
                cookie for cookie in start_times if handle.aio_command_completed(cookie)
            ]:
                del start_times[cookie]
                reply_times.append(time.monotonic())
        pool = pair.get_pool()
        rate = sum(reply_time > now - 10 for reply_time in reply_times) * REQUEST_SIZE / 10 / MIB
        print(
            f"{'BUG' if max_pause > 15 else 'OK'}: the longest write took {max_pause:.1f} s, "
            f"{now - start_time:.0f} s into the run; {rate:.2f} MiB/s in the last 10 s; "
            f"{pair.read_log('a').count('checkpoint rolled back')} checkpoints rolled back; the "
            f"pool is {pool['state']} and {pool['mirror_state']}"
        )
        return 1 if max_pause > 15 else 0


if __name__ == "__main__":
    run_script(lambda: run_case("--control" in sys.argv))
