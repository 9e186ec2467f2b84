# Extended: it runs in real time. tests/simulation/replication covers the bug.
"""A replica with none of its source's writes reports the time of `reverse` as its recovery point.

Promise: REP8 (`promote` keeps every write acknowledged before the printed point), and REP1.

Trigger: west is promoted, and its hosts write. The old source, east, has no recovery point in
common with west, because its pool was full and deleted its points (REP6). `replication reverse`
then runs at east. With --recreate, east instead loses its points through `replication delete` and
`create`.

Effect: until the full copy ends, both sites list the time of the reversal as the recovery point,
with a lag of seconds, although east still has only its own diverged contents. If west is lost in
that period, `replication promote` prints "they have every write before the recovery point T", and
the volume lacks every write that west has acknowledged since its promotion, all of them before T.

Cause: without a common point, the sender makes the site's own final point the replica's base
(src/replication/replication_sender.cc). That snapshot's time is then reported as the recovery
point (src/pool/replicas/replication_monitor.cc, replication_table.cc).

--control leaves the common point in place.
"""

import os
import sys
import time

from harness.reproducer import IS_CONTROL, SetupError, run_scenario
from harness.script_sites import read_volume, start_sites, write_volume
from harness.sites import get_replication, parse_time, wait_for_state, wait_for_update
from harness.units import MIB

VOLUME_SIZE = 24 * MIB


def delete_points_of_source(east):
    if "--recreate" in sys.argv:
        east.run("replication", "delete", "records")
        east.run("replication", "create", "records", "--volume", "data", "--to", "west",
                 "--every", "1s", "--no-wait")
        return
    # The pool of 64 MiB cannot hold both volumes and the overwritten blocks.
    write_volume(east, east.create_volume("other", VOLUME_SIZE), os.urandom(VOLUME_SIZE))
    write_volume(east, "data", os.urandom(VOLUME_SIZE))
    east.run("volume", "delete", "other", "--purge")
    if east.run_json("snapshot", "list")["snapshots"]:
        raise SetupError("the full pool has kept its recovery points")


def run_case(stack, directory):
    east, west = start_sites(stack, directory, pool_size="64M")
    write_volume(east, east.create_volume("data", VOLUME_SIZE), os.urandom(VOLUME_SIZE))
    east.run("replication", "create", "records", "--volume", "data", "--to", "west",
             "--every", "1s", "--max-bandwidth", "2M")
    wait_for_update(west, "records")
    west.run("replication", "promote", "records")
    wait_for_state(east, "records", "two_sources")
    record = os.urandom(VOLUME_SIZE)
    write_volume(west, "data", record)
    acknowledgement_time = time.time()
    if not IS_CONTROL:
        delete_points_of_source(east)
        wait_for_state(east, "records", "two_sources")
    time.sleep(2)

    reversal = east.run("replication", "reverse", "records", expected_status=None)
    print(f"east: {reversal.stdout}{reversal.stderr}")
    if reversal.returncode != 0:
        return False, "the reversal was refused"
    time.sleep(4)
    for name, cluster in (("east", east), ("west", west)):
        print(f"{name}:\n{cluster.run('replication', 'list').stdout}")
    west.stop()
    promotion = east.run("replication", "promote", "records", expected_status=None)
    print(f"east: {promotion.stdout}{promotion.stderr}")
    point = get_replication(east, "records").get("promoted_point")
    if promotion.returncode != 0 or point is None or parse_time(point) < acknowledgement_time:
        return False, f"the recovery point {point} does not include the writes of west"
    contents = read_volume(east, "data", VOLUME_SIZE)
    missing_count = sum(contents[offset:offset + MIB] != record[offset:offset + MIB]
                        for offset in range(0, VOLUME_SIZE, MIB))
    return missing_count > 0, (
        f"{missing_count} of {VOLUME_SIZE // MIB} writes are missing, which were acknowledged "
        f"{parse_time(point) - acknowledgement_time:.1f} s before the printed recovery point")


run_scenario(run_case)
