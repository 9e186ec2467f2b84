# Known issue: shows in every run.
"""A replication never resumes after its source has deleted its points during an interruption.

Promise: docs/replication.md ("It resumes by itself"; the source "then copies everything again").
Trigger: two sites with equal pools, and a volume that fills 60% of one. While the destination is
down, the host overwrites the volume once with new data, so the source deletes its points for space.
Effect: the full copy needs space for a second replica beside the first. It fails every 15 s, for as
long as the pool keeps its size. No snapshot can be deleted to make room, so the operator has to
grow the pool, or delete the only remote copy. The same pools held this volume at both sites before.
Cause: src/pool/replicas/replica_updates.cc stages an update without a base in an empty volume, and
the replica keeps its blocks until the commit. The source's deletion implies that the volume and its
changes exceed one pool, so an equal destination cannot hold them either.
--control overwrites a quarter of the volume.
"""

import os
import time

from harness.reproducer import IS_CONTROL, run_scenario
from harness.script_sites import read_volume, start_replication, start_sites, write_volume
from harness.sites import get_replication, parse_time
from harness.units import MIB
from harness.waiting import poll_until

SIZE = 76 * MIB
RESUME_TIMEOUT_SECONDS = 60


def run_case(stack, directory):
    east, west = start_sites(stack, directory, pool_size="128M")
    contents = os.urandom(SIZE)
    write_volume(east, east.create_volume("data", SIZE), contents)
    start_replication(east, west, "data")
    west.stop()
    change = os.urandom(SIZE // 4 if IS_CONTROL else SIZE)
    write_volume(east, "data", change)
    print(east.run("snapshot", "list").stdout)
    west.run_dev("up")
    start_time = time.time()
    if not poll_until(lambda: parse_time(get_replication(west, "records")["recovery_point"])
                      > start_time, RESUME_TIMEOUT_SECONDS, interval=0.5):
        replication = get_replication(east, "records")
        return True, (f"no update in {RESUME_TIMEOUT_SECONDS} s: {replication['state']}, "
                      f"{replication['sent_bytes'] // MIB} MiB sent: {replication['reason']}")
    west.run("replication", "test", "records")
    is_equal = read_volume(west, "data-test", SIZE) == change + contents[len(change):]
    return not is_equal, f"the replication has resumed; the replica equals its source: {is_equal}"


run_scenario(run_case)
