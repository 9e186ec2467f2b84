"""A much slower controller loses its pool until it is fast again."""

import contextlib
import os
import signal
import threading
import time

import pytest

from faults.isolated_pair import OWNER, PARTNER
from harness.waiting import wait_until

# The fixed timeouts keep a stopped process from counting as hung.
pytestmark = [
    pytest.mark.extended,  # The probes need a machine with idle cores.
    pytest.mark.settings('giveback.stable_period = "1s"', 'detection.peer_timeout = "2s"',
                         'watchdog.hang_timeout = "1s"'),
]


@contextlib.contextmanager
def limit_cpu(pair):
    """Let OWNER run for 10 ms of every 100 ms."""
    process_id = pair.cluster.get_process_id(OWNER)
    is_ended = threading.Event()

    def throttle_process():
        while not is_ended.wait(0.01):
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(0.09)
            os.kill(process_id, signal.SIGCONT)

    thread = threading.Thread(target=throttle_process)
    thread.start()
    try:
        yield "it gets"
    finally:
        is_ended.set()
        thread.join()


@contextlib.contextmanager
def limit_link(pair):
    pair.network.limit_send_rate(OWNER, 25 << 20)
    yield "it sends"
    pair.network.limit_send_rate(OWNER, 4000 << 20)


@contextlib.contextmanager
def limit_inbound_link(pair):
    pair.network.limit_rate(OWNER, 12 << 20)
    yield "it receives"
    pair.network.remove_rate_limit(OWNER)


@pytest.mark.parametrize("limit_owner", [limit_cpu, limit_link, limit_inbound_link])
def test_pool_leaves_a_slow_controller_and_returns(pair, load, limit_owner):
    load.add_background_load(size="16M", hosts=4, block_size="64K", rate=600, read_fraction=0)
    with limit_owner(pair) as expected_text:
        start_time = time.monotonic()
        pair.wait_for_owner(PARTNER)
        print(f"the pool moved after {time.monotonic() - start_time:.1f} s")
        wait_until(lambda: all(f"{OWNER} is slow: {expected_text}" in pool["mirror_obstacle"]
                               for pool in pair.cluster.get_pools()), "status names the controller")
        print(pair.get_pool()["mirror_obstacle"])
    pair.cluster.wait_for_pools(OWNER, current_owner=OWNER, mirror_state="in_sync")
    load.verify()
