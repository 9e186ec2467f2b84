# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""A replication never resumes after one update did not fit, even once its volume is empty again.

Promise: REP2 (updates resume by themselves).

Trigger: a host writes more than the destination has free, so an update fails. The host then trims
that data, as when it deletes a temporary file, and the volume would fit easily.

Effect: the source retries the same point forever, and takes no newer one. Each attempt fills the
destination's pool. The point cannot be deleted. Only more space at the destination, or `replication
delete` and a full copy, ends it.

Cause: the sender takes a new point only if none is unsent
(src/replication/replication_sender.cc), whatever the earlier attempts' errors were.

--control writes only as much as fits.
"""

import os
import time

from harness.gateway import Gateway
from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import start_sites, write_volume
from harness.sites import get_replication, parse_time, wait_for_state, wait_for_update
from harness.units import MIB
from harness.waiting import poll_until

VOLUME_SIZE = 36 * MIB


def run_case(stack, directory):
    east, west = start_sites(stack, directory, pool_size="64M")
    for controller in ("pair0-a", "pair0-b"):
        name = west.create_volume(f"on-{controller}", "40M", controller)
        write_volume(west, name, os.urandom(40 * MIB))
    east.create_volume("data", VOLUME_SIZE)
    east.run("replication", "create", "records", "--volume", "data", "--to", "west",
             "--every", "4s")
    wait_for_update(west, "records")
    write_volume(east, "data", os.urandom(8 * MIB if IS_CONTROL else VOLUME_SIZE))
    if not IS_CONTROL:
        wait_for_state(east, "records", "interrupted")
    with Gateway(east, ["data"]) as gateway:
        handle = gateway.connect("data")
        handle.trim(VOLUME_SIZE, 0)
        handle.pwrite(b"1" * 4096, 0)
        handle.shutdown()
    write_time = time.time()
    is_current = poll_until(
        lambda: parse_time(get_replication(west, "records")["recovery_point"]) > write_time, 50)
    print(east.run("snapshot", "list").stdout + east.run("volume", "list").stdout)
    return not is_current, f"the source's reason is: {get_replication(east, 'records')['reason']}"


run_scenario(run_case)
