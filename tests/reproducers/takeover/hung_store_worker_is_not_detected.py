"""The partner takes over after a hang of any worker thread, and requests stall for at most 15 s.

Case: default settings, with 4 cores for the pool, so that it has a reader thread and its store
worker has no I/O thread. A host writes, and the data disks write 1 MiB/s, so that a
checkpoint takes about 2 s. The owner's store worker is stopped with ptrace,
as in tests/faults/test_hung_threads.py. If it is waiting for a shelf's reply to a checkpoint at
that moment, the watchdog counts it as idle. The journal fills, and writes stall without a bound.
Up to 5 attempts are made, because the hang is detected if the loop posts another callback.

--control leaves the thread running.
"""

import contextlib
import os
import random
import sys
import threading
import time

import nbd

from harness.deployed_pair import Pair
from harness.reproducer import SetupError, run_script
from harness.threads import stop_thread
from harness.waiting import poll_until

REQUEST_SIZE = 256 * 1024
JOURNAL_SIZE = 32 * 1024 * 1024
VOLUME_SIZE = 64 * 1024 * 1024


class Load(threading.Thread):
    """Sends one write at a time."""

    def __init__(self, handle):
        super().__init__(daemon=True)
        self.handle = handle
        self.reply_time = time.monotonic()

    def run(self):
        data = random.randbytes(REQUEST_SIZE)
        with contextlib.suppress(nbd.Error):
            while True:
                self.handle.pwrite(data, random.randrange(0, VOLUME_SIZE, REQUEST_SIZE))
                self.reply_time = time.monotonic()

    def get_stall_time(self):
        return time.monotonic() - self.reply_time


def wait_for_running_checkpoint(pair):
    """Return 1.2 s after the last checkpoint ended, when its space measurement has run."""
    used_bytes, end_time = 0, time.monotonic()
    deadline = end_time + 20
    while time.monotonic() < min(end_time + 1.2, deadline):
        previous_bytes, used_bytes = used_bytes, pair.get_pool()["journal_used_bytes"]
        if previous_bytes == 0 or used_bytes < previous_bytes:
            end_time = time.monotonic()


def run_case(is_control):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    with Pair(["shelf.preallocate = false"], journal_size=JOURNAL_SIZE, home_owners=["a"]) as pair:
        pair.create_pools()
        pair.run_command("volume", "create", "v", "--size", VOLUME_SIZE, "--controller", "a")
        handle = nbd.NBD()
        handle.connect_uri(f"nbd+unix:///v?socket={pair.attach_volumes('host', 'v')}")
        pair.throttle_shelves(1024 * 1024)
        load = Load(handle)
        load.start()
        time.sleep(3)
        if is_control:
            is_stalled = poll_until(lambda: load.get_stall_time() > 15, 40)
            print("BUG: a request stalled for 15 s" if is_stalled else "OK: no request stalled")
            return 1 if is_stalled else 0
        for attempt in range(1, 6):
            # Below 40% of the journal, a burst of writes posts a callback to the worker.
            if not poll_until(
                lambda: pair.get_pool()["journal_used_bytes"] > JOURNAL_SIZE // 2, 60
            ):
                raise SetupError(f"journal_used_bytes is at most {JOURNAL_SIZE // 2} after 60 s")
            wait_for_running_checkpoint(pair)
            process = pair.processes["a"]
            # The first thread with the name "worker" is the store worker.
            with stop_thread(process.pid, "worker", 0):
                start_time = time.monotonic()
                poll_until(
                    lambda: pair.get_pool()["current_owner"] == "b" or load.get_stall_time() > 20,
                    80,
                    interval=0.5,
                )
                pool = pair.get_pool()
                duration = time.monotonic() - start_time
                print(
                    f"attempt {attempt}: the owner is {pool['current_owner']} after"
                    f" {duration:.1f} s"
                )
                if pool["current_owner"] == "a":
                    print(
                        f"BUG: no takeover and no reset {duration:.0f} s after the hang; a request "
                        f"is unanswered after {load.get_stall_time():.0f} s; the pool is "
                        f"{pool['state']} and {pool['mirror_state']}, with checkpoint_obstacle "
                        f"{pool['checkpoint_obstacle']!r}"
                    )
                    return 1
            pair.return_pools_home()
        print("OK: each hang caused a takeover")
        return 0


if __name__ == "__main__":
    run_script(lambda: run_case("--control" in sys.argv))
